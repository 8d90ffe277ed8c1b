# A fallback that never ended after a restart passed

- **Found by** a tester, with a shop that logs in to its price service once, and a check that accepts the default price only if `LDFI_FAULTS` is not empty.
- **Cause.** All requests after the restart of a crashed instance ran as `RunMode.RECOVERING`, whose check is told the faults. So did those beside a hung connection.
- **Fix.** `SandboxDriver.findLastingFallback` ends both tests with requests whose check is told no fault. They may fail for one window. Making the earlier requests strict instead would fail a correct short fallback, since a failure under a status of 2xx counts at once there.
- **Tests.** `aFallbackAfterARestartMustEnd` and `aFallbackBesideAHungConnectionMustEnd` in `HiddenFailureSimulationTest`. Both defective cases passed before.
- **Cost.** With `expect.command`, one more request and check for each position of the balancers, in each of those tests.
