# A refresh in the first requests made its fault flaky

- **Found by:** a model, while restoring the test of a whole campaign with a refresh that depends on time.
- **Symptom:** With requests of 1 s and a refresh after 3 s, the correct and the defective system were both `incomplete`: "a fault of the set did not fire".
- **Cause:** Only a rare call that the baseline had missed led to a request after idle time. One that its third or fourth request made was taken to depend on that number.
- **Fix:** Such a baseline gets the request after idle time too.
- **Test:** `LaterRequestsIT.aCampaignInjectsTheFaultOfARefreshThatIsDueOnlyAfterMoreThanAWindow`, with both systems.
- **Cost:** One restart and one idle time for such a baseline.
