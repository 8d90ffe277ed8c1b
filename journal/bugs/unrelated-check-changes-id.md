# A further counter test changed a finding id

Found by an independent model tester.

**How it showed.** An accepted double charge was `new` once the final check also tested another counter.

**Cause.** The [verdict](verdicts-naming-one-counter-share-id.md) was part of the cause only after several tests.

**Fix.** It always is, unless it is a mesh's.

**Test.** `RootVerdictTest.testOfAnotherCounterKeepsTheId`.
