# The `accept` command in `report.html` exited with 2

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `--reason is missing or empty`.
- **Cause:** The hint had the form that renews an entry.
- **Fix:** It has every option that a new entry needs.
- **Test:** `ReportAudienceIT.failureWithoutFaultsNamesTheIdThatAcceptsIt`.
