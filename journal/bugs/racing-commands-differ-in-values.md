# Racing commands that differ only in numbers shared a name

- **Found by:** a model that read the code.
- **Symptom:** A defect in one of two racing `INCR` commands was flaky, or was reported for both.
- **Cause:** Only the words of a command were recorded.
- **Fix:** Its arguments are fields, as the headers of a call are. One that swaps between runs enters the name, without UUIDs and the present time,
  once a fault on the numbered command has had both outcomes. The first version did so at once, which made a defect in the second of two shuffled commands flaky.
- **Test:** `CommandCampaignIT`, `CommandCoverageTest`.
- **Cost and limits:** Commands that differ only in values which are new in each run cannot be matched between runs.
- **Why that has no fix:** Two threads of one process each send `SET` with a fresh UUID as key and value, over a shared pool. Exchanging the threads gives a run with the same distribution of bytes, connections and times.
  So no function of what the proxy sees names the same thread's command in two runs. A defect in one of them shows in about half of the runs, and the set is flaky or a finding.
