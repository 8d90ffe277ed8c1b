# An early audit filled its sample from a small part of the target

**Found by** an independent tester of [slow-runs.md](../slow-runs.md), whose change caused it.

**How it showed.** A target that broke `endpoint_behavior` in a fallback passed, without any slow run. The build before had exposed the promise.

**Cause.** The audit drew another fault whenever one led to a hypothesis. A short sample had been the only sign that most of the target was unknown, and that the audit must be repeated.

**Fix.** Only a [provisional audit](audit-beside-slow-runs-misses-a-false-promise.md) draws again, since its digest decides on the repetition.

**Test.** `AuditSamplerTest`.
