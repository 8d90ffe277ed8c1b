# A Resilience4j variable of a Deployment was neither imported nor listed

- **Found by:** an independent model tester.
- **Symptom:** The mesh had 3 attempts, and the service 1.
- **Cause:** Only `OTEL_SERVICE_NAME` was read.
- **Fix:** The variables that override Spring's files are listed. They are not imported.
- **Test:** `ConfigPrecedenceTest.tracedZonesRepeatOverTheConfiguredReplicas`.
