# After a restore, the dashboard served the PASS of a cancelled campaign

- **Found by:** an independent model tester.
- **Symptom:** A campaign passed, ran again after a restore, and was cancelled. Its report still said PASS.
- **Cause:** The key of the cached report was equal in both histories.
- **Fix:** The key holds the whole summary.
- **Test:** `DashboardReportsIT`.
