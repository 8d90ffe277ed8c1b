# `compare` dropped a failed rerun of 0.3.0

Found by an independent model tester.

**How it showed.** For two old nights of a command, an ongoing finding became `unknown`.

**Cause.** Old reruns have no cause, so `RerunTable` deleted them to run them again. `compare` runs no command.

**Fix.** The stored failure counts until a new rerun replaces it.

**Test.** `EarlierFindingsTest.compareKeepsAFailedRerunThatAnEarlierReleaseStoredWithoutItsCause`.
