# A warm start kept the old latency of a changed service

Found by an independent model tester of 0.6.0.

**How it showed.** A service's latency and digest changed. The warm campaign accused the client of breaking `endpoint_behavior`, and fell back to the whole-run search.

**Cause.** Under that promise a caller's action rests only on the caller's digest, since routes are separate facts. The latency had stayed in the action. The mesh's digests
hid this, because each includes the network's latency.

**Fix.** The latency is part of the route. Making the action rest on its callees would have been shorter, but a changed leaf would then invalidate all its callers. A campaign that
an earlier release defined has routes without latencies, and reuses no facts after the upgrade.

**Test.** `LineageReuseTest.changedLatencyOfACalleeIsNoViolation`.
