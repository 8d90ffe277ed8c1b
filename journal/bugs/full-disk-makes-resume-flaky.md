# After a full disk, the resume of a local campaign was flaky

- **Found by** an independent model tester.
- **How it showed.** The services failed with and without faults while their disk was full, and the campaign ended. Its resume was `flaky`, although every run passed.
- **Cause.** Only a cluster's workers [voided the failures](broken-worker-makes-set-flaky.md) that preceded a failure without faults.
- **Fix.** A local campaign does so too.
- **Test.** `RetainedEvidenceIT.theFailuresOfALocalCampaignWhoseServicesBrokeMakeItsResumeNotFlaky`.
- **Cost.** 44 passes for each such set.
