# Fewer windows between a fault and its verdict

On real services, the time to a verdict is mostly a count of consecutive windows of 35 s. All figures are single runs on three cores of a busy machine, with `--max-faults 1`.

## The corrected tutorial

| phase, in seconds since the start | 0.5.0 | now |
| --- | --- | --- |
| The baseline is recorded. | 4 | 5 |
| The first fault runs. | 40 | 6 |
| The crash has its 29 passes, and its windows begin. | 59 | 17 |
| Its held and delayed runs end, after two windows. | 130 | 89 |
| The answers are verified on one copy. | 138 | 100 |

The limit was three windows, or 105 s, and is now two. `EarlyAnswers` judges the single faults of the first request during the baseline's window. The command's own run before the
campaign then has no window, since the filter and the log exist only within the campaign. An early answer is discarded if a name or a settle time changes before the search asks for it.

It is off with one copy, on a cluster, after a resume, and if a command names a data file. The first answer decides whether such a file is output, and a periodic snapshot would come too late for that.

The goal of 80 s is missed. It leaves 10 s beside the two windows, and the baseline, the passes and the verification take 30.

| option | why not |
| --- | --- |
| Answer the baseline before its window. | Every system with late work would restart its search, and a campaign without points would never watch it. |
| Begin the long windows after the first round of passes. | It saves about 9 s, and wastes 70 s of several copies on each set that fails in a later repeat. |
| Drop the window after a held or delayed run. | It is the only test of late work after a long outage. |

## A deadlock that shows only after the window

Its later requests time out, so each failed window was void, and only the fifth and sixth counted. The confirming experiment then began with 44 passes, and repeated all windows.

| change | windows of the simulated `LATE_DEADLOCK`, on one copy | the reproduction, with copies |
| --- | --- | --- |
| 0.5.0 | 160 | 801 s |
| A request that times out after a window is repeated at once, five times and for 10 s. The confirmation repeats only the window that failed. | 75 | 430 s |

The two changes were measured only together. Five repeats alone would take half a second with short timeouts, which a busy machine can fill; hence the 10 s. Running the six windows side by side
was rejected, because they would end together and meet the same stall.

## What stays slow

A reproduction runs two campaigns, the defect and its twin. With seven of them side by side on the three cores, the deadlock had its finding after 340 s and its verdict after 449 s, and its twin passed after 167 s.
Of 13 reproductions that ran so, three did not end in 660 s. In one, the check has no run id, so its runs take turns. In another, a crash had failed its first window after 105 s, but its answer
waited for the held and delayed runs, whose results then no longer matter. Cancelling those would save minutes, and was not built.

With one copy, a crash costs nine windows and any other fault two, so twelve faults take over 25 minutes. Each window tests another state or timing, and only copies can overlap them.
