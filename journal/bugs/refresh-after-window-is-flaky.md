# A call that depends on time made a correct system flaky

Found by an independent model tester.

**How it showed.** A value was refreshed after 1.5 windows, and its campaign was flaky in 2 of 4 runs.

**Cause.** The baseline saw the call and offered its faults. A later run reached it only by a number of requests or by one idle window, so the fault did not
fire.

**Fix.** `CallIntervals` measures how long the baseline lacked each call before it came, which bounds the period of a timer. The phase after idle time waits at least that long.

**Wrong guess.** The flaky HTTP example at two faults was put down to a stray retry. That campaign had [another cause](finder-subset-is-flaky.md), and a later one [a third](stray-failover-is-flaky.md).

**Test.** `LaterRequestsIT.aRefreshGetsItsFaultAlthoughItsRequestNumberChanges`, with a correct and a defective system. It replaces a campaign that passed whenever it ended before the
first refresh, and otherwise ran out of time on a busy machine.

**Cost.** One longer wait for a baseline with such a gap. If the call then comes, each run of that phase waits as long.
