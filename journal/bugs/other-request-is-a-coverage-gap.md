# Requests with different calls gave a false coverage gap

- **Found by:** an independent model tester.
- **Symptom:** A correct system was `incomplete` if one of its requests made a call that another did not. 0.3.0 passed it.
- **Cause:** The other requests that follow a run were compared with the baseline of that run's request.
- **Fix:** Each is compared with its own baseline, or with none until that is recorded. The watch without faults records those baselines first, so a call that only
  follows another request is still a gap.
- **Regression:** An independent model tester showed that a request which `--requests` leaves out then got a baseline, and could end the campaign. It is no longer sent at all
  (`HttpRepeatsIT.aRequestThatTheCampaignLeavesOutGetsNoBaseline`). The failure of such a baseline ends no experiment of another request (`anInvalidRequestDoesNotPreventTheAnswerForAnother`).
- **Test:** `CoverageIT.requestsWithDifferentCallsLeaveNoGap` and `callThatOnlyFollowsAnotherRequestLeavesTheVerdictIncomplete`.
- **Cost:** A worker or a replay may record up to 16 baselines that it did not need before. Not measured.
