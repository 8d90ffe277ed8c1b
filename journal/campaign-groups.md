# The log holds a campaign's parts as a group

Up to 0.6.0, each part was a campaign of its own to a coordinator. Clients guessed the whole from the suffix `#part-N` of
its key and from a label. Testers of 0.6.0 found eleven bugs with that cause, among them four false passes and a loss of findings.

## Decision

Every campaign is in one `CampaignGroup`: a key, an identity, the ids of its parts, their given faults, and whether it is
cancelled. An undivided campaign is a group of one. Retention and `cancel` act on groups. One linearizable read returns all
parts, and `GroupResult` turns that into the verdict and the exit code for `status`, `wait`, `cancel` and the dashboard.

Only a command's first submission carries the manifest, and only that one can reopen a cancelled group. So `cancel` also
stops the parts that a `run` has yet to submit, while a repeated `run` resumes.

## Options that were rejected

None of these was built, so they have no numbers.

| option | why not |
| --- | --- |
| Log the queued parts | Their definitions need the lineage of a finished sibling, so the warm start would enter the state machine. |
| Reserve the suffix `#part-N` | It refuses keys that worked. A flag in the request says the same, and a real collision is refused. |
| A state "withdrawn" of the whole group, which a retry reopens | A client that dies during its retry leaves an open group with cancelled parts. Each part has the mark instead, and its own next submission resumes it. |
| Derive groups while old entries are applied | This was the first plan. A coordinator that applies the entries knows the manifest of a part that was deleted later, and one that loads a snapshot does not. They would then refuse different submissions, and their campaign ids would diverge. Groups are derived at the first entry of format 7, from the retained campaigns alone. |
| Add the given fault to experiments and failing sets in `CampaignClient` | Their only reader is the export, which needs the sizes without it. Findings have five readers, and get it there. |
| One report of all parts in the dashboard | A click would export every part, 210 on the company mesh. The campaign's page is the overview, and each part's report has the verdict of the whole as its headline. |
| One element for each group in `status --json` | Scripts count and cancel the listed parts. Each element has `part_of` instead. |

## What remains

- Entries before format 7 still delete single parts, because a deleted campaign frees its key, and later ids depend on that.
- A campaign of 0.6.0 or earlier whose own key ends in `#part-N`, with N from 1 to 999, can look like a part of 0.5.0 whose
  part 0 was deleted. It then counts as such, and is incomplete.
- A `run` sends the leader a heartbeat each second, so that `wait` and `status` do not take a gap between two parts for the end. A new
  leader knows no heartbeat for up to 2 s, and a `wait` that meets a gap then exits with 3.

`CampaignGroupTest` and `LegacyGroupsTest` have the cases, and `GroupSimulationTest` runs seeded submissions, cancellations and
resumptions under the simulation's faults and a retention of 15 s.
