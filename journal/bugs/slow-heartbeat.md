# A heartbeat every 5 s left a correct system without a verdict

- **Found by:** an independent model tester.
- **Symptom:** The campaign was flaky.
- **Cause:** The idle system was watched for 3 s, and the failures that followed were never withdrawn.
- **Fix:** It is watched beyond the age at which the call was seen. Failures by a call that later proves to be background traffic become void.
- **Test:** `PassEvidenceIT.aHeartbeatThatIsSlowerThanAFrequentPollIsBackgroundTraffic`.
- **Cost:** Five periods of the heartbeat, once.
