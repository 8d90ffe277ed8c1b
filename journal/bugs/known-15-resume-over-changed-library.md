# A constant version let a campaign resume over a changed library

Found by an independent model tester.

**How it showed.** With `version="1.0"`, a change to a module on `PYTHONPATH` gave PASS for a system that fails under one crash.

**Cause.** A given version replaced the digest of the sources.

**Fix.** The Python libraries always report `source_digest`, which is part of the build. It is a field of its own, so `--target-version` and
`replay` still compare only the version.

**Test.** `ChangingTargetTest.aCampaignResumesOnlyOverAnUnchangedLazyImport`.

**Cost.** Users must copy the new libraries. A target in another language with a constant version and no digest is still trusted.
