# What a target discovers goes into the log

## The problem

A target on real services learns more than its answers say: that a run failed, that a set has late work, that a call is rare or a poll. That lived in one process. A
stopped worker forgot its failures, the other workers never knew them, and a discovery that invalidated results could only end a cluster's campaign as `incomplete`.

## The design

A campaign has an append-only list of **discoveries**. Their text is opaque to the coordinators, which know three attributes: a reason to restart the search, a failed
experiment, and the need to run on one machine at a time.

- A worker reports a discovery at once, and repeats it in every report until a poll shows it in the log. So no result overtakes it, and nothing blocks.
- Each report states how many discoveries its worker had when the task began. The state machine discards it if a restart has followed, or if it is a pass and a failure of its
  experiment has followed. A failure after a counted pass restarts the search.
- A worker keeps its targets across a restart, so a discovery that is not shared restarts the search only once for each worker.
- Discoveries carry the `build_id`, so that a worker with another build makes no set flaky.

| option | why not |
| --- | --- |
| A file beside the log | A cluster has none, and the last such file gave two false passes. |
| Report failures on shutdown | A kill, or a copy of the task that passes first, loses them. |
| The client submits the campaign again | `submit` leaves no client behind. |

An embedded run restarts in the same way; see [one-verdict-path.md](one-verdict-path.md).

## Cost

Format 4 gains fields. A pass runs again if a failure of its set was logged meanwhile, even one that late work has explained since. Another search version discards the discoveries with the results.
