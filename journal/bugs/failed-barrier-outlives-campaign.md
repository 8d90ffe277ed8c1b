# A failed barrier cost a later campaign its `complete_up_to`

- **Found by:** reading the code, by an independent model tester of 0.6.0.
- **How it showed:** in the simulation, a spent budget on a healthy cluster blamed degradation.
- **Cause:** the flag was cleared only by a barrier that succeeded.
- **Fix:** it is also cleared when no conclusion waits.
- **Test:** `VerdictGatingTest.theFailedBarrierOfAnEndedCampaignDoesNotCostALaterOneItsCompleteSize`.
