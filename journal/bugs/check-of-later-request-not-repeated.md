# The check of a later request ran only once

- **Found by** a model tester's reading, and reproduced in the simulation.
- **How it showed.** After an error, the next order became inconsistent 0.5 s after its response, without any call. The campaign passed.
- **Fix.** The check of the first request after a series is repeated after the other requests and checks, which is a second or more later and costs one check.
- **Test.** `HiddenFailureSimulationTest.aViolationShortlyAfterTheCheckOfALaterRequestIsFound`.
- **A regression.** The control of the first version repeated no check. A tester showed a false finding on a service that keeps only its five latest records. The control now repeats its
  checks after as many requests (`aRecordThatLaterRequestsEvictIsNoViolation`).
- **Open.** A violation that comes later still passes (`aViolationLongAfterTheCheckOfALaterRequestIsFound`). It needs a window after the later request, half as many again as a set has now.
  Sending that request before an existing window would let it cancel the late work that the window is for.
