# Open: a call that depends on time makes a correct system flaky

Found by an independent model tester.

**How it showed.** A value was refreshed after 1.5 windows, and its campaign was flaky in 2 of 4 runs. On an overloaded machine, the corrected HTTP example at
two faults ended in the same way, with a retry that its runs without faults had made.

**Cause.** The baseline sees the call and offers its faults. A later run reaches it only by a number of requests or by one idle window, so the fault does not
fire.

**Fix.** None has been tried. The verdict is true, since the call was not tested.

**Test.** `LaterRequestsIT.aRefreshThatIsDueOnlyAfterMoreThanAWindowGetsItsFault`, expected to fail. Its campaign runs out of time first.
