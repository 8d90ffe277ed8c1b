# One decision for an acceptance

**Problem.** An acceptance covered a finding unless some rule objected, and three classes decided separately: one for the status against the baseline, one for the
pin, and one that joined them. Testers found nine wrong answers, in both directions. A night could print `1 worse` and exit with 0.

**Decision.** `FindingJudge` returns covered, exceeds or unproven. The reference is the pins of the valid entries, or else the baseline. The status and the exit code
follow from that result. Symptoms are compared on the same experiment, which the night runs again if it has not, since a deterministic target then repeats them.

| option | judgement |
| --- | --- |
| Fail on every `worse` | Not built. Unchanged nights turn red, and a regression that is labelled `ongoing` stays green. |
| Compare the counts of different runs by rules | The old design. Which sets run depends on the workers and the order, so every rule was too strict or too lax. |
| Store the pinned requests with masked credentials | Planned first. Users commit the lock file, and a secret under a name such as `pw` would be in it. |
| Store a digest of the request and, for a mesh, of each attribute | Chosen. A mesh reads only the values that its conditions list, so a later mesh rebuilds an equivalent request. Other targets find it in tonight's sample or in one that the nights pass on. Without it, a count that no pinned run has is unproven. A digest confirms a guess, so a credential gets none. |
| Complete a partial pin from any complete baseline that was not worse | Planned first. One night without `--accepted` would make a regression trusted. Only a baseline from before the pinned campaign counts. |
| Run predicted sets for every profile of a mesh, with a control and a repeat | Built first. On the playback mesh it took 1,536 runs, and the reports of a night took 5.6 s instead of 0.6 s. |
| Run them only for a pin, and once | Chosen: 1.7 to 1.9 s in three nights, on 4 cores of a busy machine. |

**Cost.** The lock file of the playback mesh's 9 findings has 63 kB instead of 13 kB. Its 8 `accept` commands took 16.7 s instead of 12.2 s, once each. A target
command repeats up to 16 runs and one trace for each accepted finding.

**Check.** `GeneratedAcceptancesTest` accepts everything on a generated mesh, varies workers, order, users, scope and warm start, and then mutates the mesh. The
exhaustive search says whether the build must fail. The old code failed 5 of the first 20 seeds. Of 1,000 seeds the new code passed 999. In the other, a finding needed no fault in one
flow and a fault in another. The test had accepted it by its problem, which by design does not suffice. By its own id, the rewritten `accept` then wrote only one of its two
entries, which was a bug and is fixed. A second test varies the nights of hostile and counter meshes, also with
plain evidence; it passed 80 seeds.

**What stays.** A count that changes only in a run outside the pin's 64, or 16. The set of an unpinned request that is no smaller than the pinned ones and fails no pinned
request; at most 8 such sets are tried on a pinned request that the sample lacks.
