# A crash inside a bulkhead kept its permit

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** The retry on another replica got `BulkheadFullException`.
- **Cause:** The release threw the error of the crash before it was recorded.
- **Fix:** The release is recorded at the crash time, also if the crash comes while the call waits or enters.
- **Test:** `PolicyStateTest.crashReleasesThePermit`.
