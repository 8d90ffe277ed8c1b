# A repeated report counted as another failure of its worker

- **Found by** a model reviewer, from the code.
- **Symptom:** in the simulation, three copies of one failed attempt made a healthy worker "unable to run the target", so another could confirm its own failure.
- **Cause:** workers repeat a report until it is acknowledged, and `TargetChecks` counted every copy.
- **Fix:** each report has a sequence, and only a later one of the same incarnation counts.
- **Test:** `ReportAcceptanceTest.copiesOfOneFailedAttemptDoNotLetAnotherWorkerConfirmItsOwnFailure`.
- **Cost:** one more integer in each report. A report that a later one overtakes is not counted.
