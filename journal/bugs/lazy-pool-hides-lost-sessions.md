# A pool that never replaced the sessions lost in a restart passed

- **Found by** a model tester, with a FIFO pool of eight sessions, each of which begins with its first use.
- **Cause.** One passing request after the restart counted as a recovery, or five after a failure. Those took unused sessions.
- **Fix.** After the restart that ends a single fault, 29 consecutive requests must pass, or 10 if they take a second or more.
  Without a check they precede the window after the restart. The first version always sent them after it, and the tester's campaign then exceeded its 450 s, since each control must last as long.
- **A regression.** A model tester showed a false finding for a pool that replaces each lost session after one failure: ldfi's pauses between the failures used up the window. A finding now needs 34 failures
  (`aPoolThatReplacesManyLostSessionsPasses`).
- **Test.** `RestartSimulationTest.aPoolMustReplaceTheSessionsThatARestartHasLost`.
- **Cost and limits.** 28 requests for each crash. A larger pool still passes, as it does in a burst.
