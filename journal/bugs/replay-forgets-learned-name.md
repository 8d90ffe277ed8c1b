# A finding on a racing call did not replay

- **Found by** an independent model tester.
- **How it showed.** `NOT REPRODUCED: pass` for `error:files.get.archive.-replica0@1`.
- **Cause.** The race showed only under another fault, so the replay never separated the calls.
- **Fix.** A process [adopts](../call-names-across-processes.md) the separation that a fault's name states.
- **Test.** `CallNamesIT.aFaultThatNamesAReplicaFiresInAProcessThatSawNoRace` and `CallNamesIT.callsThatSwapGetNamesThatAnotherProcessCanUse`.
- **Cost.** None.
