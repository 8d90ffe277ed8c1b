# The second of two campaigns on the same services passed

- **Found by:** an independent model tester.
- **Symptom:** It took the first campaign's processes for external services.
- **Cause:** It looked for them before `prepare`, and before it had the proxies' ports.
- **Fix:** It looks last, and refuses to start while another campaign of the machine holds the lock of those services.
- **Test:** `PassEvidenceIT.theServicesOfAnotherCampaignAreNeitherStoppedNorTakenForExternal`.
- **Cost:** None.
