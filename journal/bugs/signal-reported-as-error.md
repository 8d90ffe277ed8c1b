# A signal was reported as an error

An independent model tester saw it once, and a model reproduced it.

**How it showed.** After SIGTERM, `run --services` printed a stack trace, or said that the target cannot run.

**Cause.** The shutdown hook stops the services while the main thread still uses them.

**Fix.** `run` reports no failure once the shutdown has begun.

**Test.** `LauncherIT.runThatIsInterruptedWhileItsServicesStartReportsNoError`.
