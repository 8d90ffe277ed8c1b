# A stall in the baseline hid a refresh after idle time

- **Found by** a single failure of `LaterRequestsIT.aCallThatOnlyFollowsIdleTimeGetsItsFault` on a loaded machine.
- **How it showed.** `lazy_login` passed although a failed refresh breaks it: a false PASS. With busy loops and pauses of 0.2 to 3 s, 2 of 20 runs of that case passed.
  In virtual time, one stall before any of the baseline's three later requests was enough, also with the default repeats.
- **Cause.** A stall has the effect of idle time, so the stalled request refreshed its token. The [idle run](../lazy-token-refresh.md) was sent only if the *last* run lacked a call of the first,
  and was kept only if *most* runs lacked its call. One extra refresh in four runs broke either condition. The fault then fired only in the first request, which handles it.
- **Fix.** The idle run is sent if any later run lacks a call of another, or if each run took over half a window. If its call is common in the baseline, up to three control runs send the same second
  request without idle time. The idle phase is kept if one of them lacks the call, which tells a timer from a call that every second request makes.
- **Test.** `JudgeSimulationTest.aRefreshAfterIdleTimeGetsItsFaultWhicheverRequestsStall` failed for 14 of its 16 patterns of stalls. A twin checks the correct service.
- **Cost.** If requests alternate between calls: one window and up to four restarts for each baseline. A call that at least half of the requests make at random may now get the idle phase, which takes three windows for each set.
- **Open.** Stalls in all three control runs as well, or in all three later requests if each is shorter than half a window.
