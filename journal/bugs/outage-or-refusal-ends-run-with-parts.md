# An outage or a full cluster dropped a part, or ended the run

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A healed cluster gave no verdict. Another team's submission ended `run` with exit code 2.
- **Cause:** A part left the queue before its submission, and only the wait for a status was repeated.
- **Fix:** A part stays pending until it is acknowledged, and running until it is exported. The driver repeats each step until the deadline.
- **Test:** `CampaignDriverTest.partThatAnOutageOrAFullClusterRefusesStartsLater`, `.killsOutagesAndRefusalsChangeNoAnswer`.
