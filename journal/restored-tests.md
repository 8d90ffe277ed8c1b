# Tests that had been weakened

A model listed them from the commit history. ff197454 restored some; these are the others.

| test | what was done |
| --- | --- |
| `GrpcCampaignIT` | `timeout_ms` is 2,000 again. It has had `repeats: 1` since it was written (d5a658de). No race was found: 24 of 24 runs passed, with up to 18 at once on three cores, and so did six whose first call was delayed by 1.5 to 12 s. |
| `RejoinIT` | After the refused repairs, the first report must show the wait again, with no polling. It keeps the assertion from bb745bc that no node is active. That report may name a second silent peer, as it does after one probe of over 2 s. The exact reason must then hold for 4 s, with unchanged processes, terms and logs. |
| `InferredSearchTest` | The two joins that 01fa918 cut to 8 calls have 30 and 13 again. They take 22 s and 2 s on three busy cores. |
| `CoordinatorProcessIT` | Unchanged, because bb745bc restored the original pause. When the test was written (ad6066e9), it paused the leader for one report, which took 3 s. ac3c1087 and 88d66760 made an unanswered report take 9 s and then 21 s. Ratis is meant to step down after 10 s, so that version was wrong. The test guards against a threshold of 1 s, which 3 s exceed. |

## The fault judge

| new check | what it covers |
| --- | --- |
| `check_history_before_each_rollback` | Reads and acknowledgements in a rollback's interval, until its command starts. |
| `check_no_unread_verdict_while_degraded` | A final verdict that is first read after the fault. |
| `check_campaigns_agree_on_experiments`, `check_campaigns_agree_on_findings` | Every request, by comparing the campaigns of a run with each other. |

Ten recorded histories, seven of them with rollbacks, pass these checks.

`started_at` plus `duration_ms` is no upper bound for a verdict's time, because cluster time stands still without a leader. So the judge
subtracts the verdict's age from the time of a later read. The gain is small: that gave a bound for 231 of 754 campaigns, at most 2.8 s
before the first read of the verdict. The plant `verdict-while-cut-off` fails only the earlier check. An exact check needs the verdict's time of day in the history.

## The plant `no-deduplication`

`check_plants.py` reported it as not detected. With only the first guard removed, a coordinator answers the second result with `conflict`, which
failed another check than the named one. The patch now also answers `counted`, and fails `check_tasks_are_counted_once`, 54 times in one run.
An independent model reviewer found that easier to detect, so the earlier patch stays as `duplicate-is-conflict`, with the check that it fails.
