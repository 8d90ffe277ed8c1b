# A late answer to a probe retracted a verdict

- **Found by:** an independent model tester.
- **How it showed:** a worker that had merged a later plan answered that it did not know the probe.
- **Cause:** probes have no outcome, but the check after the end compared them.
- **Fix:** `Verdicts.retractOnConflict` exempts probes, as `DeterminismCheck` does.
- **Test:** `ReportAcceptanceTest.aLateProbeThatItsWorkerCouldNotRunRetractsNothing`.
- **Cost:** none.
