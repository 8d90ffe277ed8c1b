# A task id was counted again after a restart of the search (refuted)

- **Found by** an independent model tester's check of worker histories.
- **Result:** no task was counted twice. A restart withdraws the earlier results, as promise 1 says, and the new search numbers its tasks from the start.
  A result of the earlier search never counts for the task that reuses its id.
- **Fix:** the description of the history named only `recover` and `restore` as reasons for reused ids. It now names the restart too.
- **Test:** `ReportAcceptanceTest.aResultOfAnEarlierSearchDoesNotCountForTheTaskThatReusesItsId`.
