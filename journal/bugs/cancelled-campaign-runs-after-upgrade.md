# A cancelled campaign ran again after an upgrade

- **Found by** a model reviewer, from the code.
- **Symptom:** after an upgrade of killed coordinators, a cancelled campaign injected faults again, if it had a finding from exits of the target or from the inferred search.
- **Cause:** `ForeignReplay` ignored every stop after which it could not restore all findings.
- **Fix:** a cancellation always ends the campaign, and a notice says that findings may be missing until a resume. The record remembers that, so that a verdict which
  the old log holds after a resume is searched again, and does not become a pass.
- **Test:** `EndRecordTest.aCancelledCampaignWithAFindingFromFailedAttemptsStaysCancelledUntilItIsResumed`.
- **Cost:** such findings return only after `submit --resume`.
