# A short campaign got no verdict beside cheap experiments

- **Found by:** an independent model tester.
- **How it showed:** it waited for control runs until `--max-duration`.
- **Cause:** a control run needs a free slot, and batches are refilled before they are empty.
- **Fix:** once a search is complete, an unchecked worker gets no other task until it has its control run.
- **Test:** `ReportAcceptanceTest.controlRunsGetASlotBesideBatchesOfCheapExperiments`.
- **Cost:** each such worker drains its batch once.
