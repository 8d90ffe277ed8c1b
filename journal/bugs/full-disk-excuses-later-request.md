# One failure without faults kept a request from following faults

Found by an independent model tester.

**How it showed.** A fault in one request poisons a cache for another. That other request got status 507 once without faults, and the finding became a pass.

**Cause.** One failure marked the two requests as conflicting, so the second was never sent after the first again.

**Fix.** It must fail again after a restart and the same sequence.

**Test.** `RetainedEvidenceIT.anotherRequestIsLeftOutOnlyIfItFailsTwiceWithoutFaults`.

**Cost.** One more window for each request that has conflicts. A conflict that shows only at random is more often flaky.
