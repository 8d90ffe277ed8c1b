# The check of a later request ran only once

- **Found by** a model tester's reading, and reproduced in the simulation.
- **How it showed.** After an error, the next order became inconsistent 0.5 s after its response, without any call. The campaign passed.
- **Fix.** The check of the first request after a series is repeated after the other requests and checks, which is a second or more later and costs one check.
- **Test.** `HiddenFailureSimulationTest.aViolationShortlyAfterTheCheckOfALaterRequestIsFound`.
- **A regression.** The control of the first version repeated no check. A tester showed a false finding on a service that keeps only its five latest records. The control now repeats its
  checks after as many requests (`aRecordThatLaterRequestsEvictIsNoViolation`).
- **A later violation** passed too. Each fault now gets a run whose later requests precede a window, and their check is repeated after it. A crash uses the window that already follows its restart.
  The tests are `aViolationLongAfterTheCheckOfALaterRequestIsFound` and `aLateViolationOfTheRequestAfterARestartIsFound`.
- **Cost.** One window for each passing fault other than a crash, if the check is keyed by `${run_id}`. With several copies it runs beside the other windows.

| rejected option | why not |
| --- | --- |
| The later request before an existing window | It may cancel the late work that the window is for. |
| A window after each burst | The simulated campaign with a late deadlock took 82 windows, against its limit of 80. Late failures of a single run would also have been attributed to the burst. |
| The same, after the other windows | 83 windows, since a slow burst had shown that deadlock sooner. |

A violation that needs a whole burst first, and then comes seconds after its response without a call, still passes.
