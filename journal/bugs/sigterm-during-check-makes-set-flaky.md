# SIGTERM during a check made the resumed campaign flaky

Found by an independent model tester.

**How it showed.** A correct system was flaky after a resume, in 3 of 3 runs.

**Cause.** The shutdown stopped the services, so the running check failed, and that was logged as a failure of its set.

**Fix.** `CheckRunner` logs no failed check once the services are being stopped.

**Test.** `HttpRepeatsIT.aCheckThatFailsWhileTheServicesAreStoppedIsNotLogged`.

**Cost.** None.
