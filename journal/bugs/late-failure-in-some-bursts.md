# A late call without trace context made its set flaky under load

- **Found by** `CombinedFailuresIT.anAcceptedFailureDoesNotCoverAViolationUnderTheSameFaults` on overloaded cores. The cause was inferred from its notices, and then reproduced in the simulation.
- **Cause.** A burst sees such a call only if it arrives during one of its runs. If the bursts of the first experiment saw it, the confirmation repeated only the burst, which could pass.
- **Fix.** If a test of the recovery does not fail again, the whole experiment runs, and its windows see the call every time.
- **Test.** `HiddenFailureSimulationTest.aLateFailureThatOnlySomeBurstsShowIsAFinding`.
