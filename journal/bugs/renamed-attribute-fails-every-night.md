# A renamed request attribute failed every night

- **Found by:** an independent model tester.
- **Symptom:** Exit code 3 for ever; on a cluster, after an hour.
- **Cause:** The old request could not be sent, which counted as a missing answer.
- **Fix:** Such a request is obsolete. The nearest sampled request is searched, and the finding leaves the chain.
- **Test:** `EntryServicesIT.findingWhoseRequestCannotBeSentIsClosedAndOneWhoseRequestFailsIsNot`.
- **Cost:** One search, if tonight's size is smaller than the finding's.
