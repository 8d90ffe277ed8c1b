# An upgraded campaign reused evidence that 0.7.0 judges differently

- **Found by:** an independent model tester.
- **Symptom:** A campaign that 0.6.0 had started listed a set that fails two telemetry exports under the wrong finding. By reading, a guarded search also kept a pass whose [second answer](second-answer-ignored.md) 0.6.0 had ignored.
- **Cause:** Both fixes changed what a stored observation means, but not the evidence version. `EvidenceVersionTest` pins what a mesh's runs store, and does not see a check that a target command's answer has not had.
- **Fix:** A new evidence version. A guarded search learns nothing from the runs of 0.5.0 or 0.6.0, and repeats those that it needs.
- **Rejected:** Dropping the lineage only for meshes with exports. The state machine does not read meshes, and that would leave the second answers.
- **Test:** `EvidenceVersionTest.theEvidenceOfRelease060IsNotReused`. The tester's script on 0.6.0 gives the sets of a new campaign.
- **Cost:** A campaign that runs during the upgrade keeps its experiments and findings, but loses its lineage. Its experiments are the new search's warm start, and the budget is not charged for them again.
