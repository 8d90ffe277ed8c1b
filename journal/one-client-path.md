# One client path for campaigns with and without parts

## The problem

Release 0.6.0 had two implementations of running, resuming, exporting and reporting. Independent testers reproduced about 30 bugs in which the one for parts lacked a rule
of the other: the stored baseline, the last status before an outage, the recovery of an interrupted run, the ban on stored commands. Every imported mesh has parts.

## The design

`CampaignPlan` has one or more parts. `CampaignDriver` runs them on a `CampaignHost`, which is a cluster or a coordinator in the process. `CampaignOutput` writes them.
The two directory formats stay, behind `OutputLayout`. Starting services and pinning their build stay outside the driver, in `StartedTarget`.

## Options

These were decided by reading and by the tests, and only the chosen ones were built.

| question | chosen | rejected |
| --- | --- | --- |
| How a part that never starts passes on its open findings | Its directory gets `comparison.json` and `acceptances.json` before any part starts. Every reader of those files works unchanged. | An incomplete result for each such part: it is written after the deadline, at up to 0.7 s a part, and `export` has no definition for it. One file for all parts: it repeats the pins of the campaign for each. |
| Which scope gets a baseline without a scope's name | Each scope of its flow. One of them may list a finding as `unknown` that another reruns. | The scope with the nearest fault kinds: a wrong guess loses the finding. |
| The parts of a registered mesh | They name the registration and its digest. | Parts that carry the client's copy, as those of a file do: a stale copy would pass for the workers' one. |
| A stored identity that covers the list of limits | It is checked with its stored limits, which `parts.json` keeps beside the present ones. | Keeping the stored list: after a further scope is added to the file, the verdict would not name it. |
| When reports are deleted | After the first acknowledged submission, or just before a result is replaced. | At the start: a refusal or an outage then destroys them. |
| A baseline with parts that was killed | It is refused until `report` has read its log, as an undivided one is. | Using its exported parts, as 0.6.0 did: the findings in the log leave the chain. |
| Where the parts of a mesh rerun earlier findings | On the client, as before. An undivided campaign reruns on the cluster. | On the cluster: the driver would wait for capacity that its own parts hold. |

## Cost

Seconds for `run --workers 4` on an idle machine: median and range of three alternating runs. The later commit, 6f0835e2, also has other changes of 0.7.0.

| campaign | 0.6.0 | 6f0835e2 |
| --- | --- | --- |
| `example.yaml`, undivided | 1.7 (1.5 to 1.9) | 1.8 (1.6 to 1.9) |
| `storefront.yaml`, with parts | 2.3 (2.2 to 3.2) | 2.9 (2.4 to 3.0) |
| 300 small parts | 19.1 (18.4 to 21.7) | 19.7 (18.2 to 21.5) |
| The same with a baseline, whose inputs each part now stores first | 20.3 (19.1 to 23.2) | 22.4 (22.0 to 22.8) |
| The same, already finished | 10.1 (10.0 to 11.4) | 8.0 (7.8 to 9.9) |

## A wrong guess

The first recovery skipped every part with a complete result. An existing test showed that a complete result can have newer acceptances in `unfinished-run.json`, and a cluster
can retract its verdict, so those parts are exported again.

## What remains

- An embedded resume replays the searches of all finished parts, without a deadline.
- A scope that options define is compared with one part of a divided baseline, that with the largest sets. The open findings of the others get a warning.
- An outage of more than 20 s during the reruns of an undivided campaign gives exit code 3, and is not waited out.
