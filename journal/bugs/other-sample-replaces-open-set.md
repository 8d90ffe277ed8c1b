# Another sample replaced an open fault set

- **Found by:** a model's reading of [the fix for filters](excluded-set-of-equal-size-is-dropped.md), and then reproduced.
- **Symptom:** Monday's request failed under one set, and Tuesday's under another, with one finding id. After a fix of Tuesday's path alone, Wednesday said `resolved` and PASS.
- **Cause:** The earlier record was kept only if tonight's filters excluded it, and not if tonight lacked its request or seed.
- **Fix:** It joins `other_scopes` whenever tonight does not cover its experiment. The list keeps one request for each set, so it does not grow with a new sample of users each night.
  The first version called the rerun of such a set `worse`, since the baseline's profile lacks it. With an unchanged reason it is now `ongoing`.
- **Cost:** Once a finding is absent, one rerun for each set that has represented it.
- **What stays:** A night passes on one set and request of each finding. A fix that covers that request, and no other with the same set, resolves it until a sample has such a request, which makes it `new`.
- **Test:** `EarlierFindingsTest.setOfARequestThatLeftTheSampleStaysOpen`.
