# `cluster up --workers` counted a retired worker in min_workers

- **Found by** a model reviewer, from the code.
- **Symptom:** after `retire worker-1`, `up --workers 3` set `min_workers` to 3 with 2 live workers, and exited with 3.
- **Cause:** the default came from `cluster.json`, and only the log names the retired workers.
- **Fix:** `up` computes a default from the workers that are not retired. An explicit `--min-workers` is unchanged.
- **Test:** `LocalNodesIT.theDefaultMinWorkersDoesNotCountARetiredWorker`.
- **Cost:** one more marker file.
