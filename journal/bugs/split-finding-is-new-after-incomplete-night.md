# An incomplete night lost the acceptance of a split finding

Found by an independent model tester.

**How it showed.** One accepted finding of 0.3.0 is two in 0.4.0. The first night ended after one, and in the next night the other was `new`.

**Cause.** `CampaignComparer` dropped the earlier finding as soon as it had one successor.

**Fix.** An incomplete campaign also keeps it, as `unknown`. A complete one with a smaller scope still drops it, or it would be listed forever; the report then names the entry to renew.

**Test.** `UpgradedNightsTest.incompleteFirstNightKeepsTheFormerIdForTheRestOfASplitFinding`.
