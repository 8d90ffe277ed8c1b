# What an acceptance covers

**Problem.** A finding's id both grouped fault sets and decided the exit code. A mesh whose accepted finding needed three faults stayed green when one fault broke
every request. Two broken fallbacks shared an id, and so did `charged 1 of 2` and `charged 3 of 2`. In the other direction, another search changed an id and failed the build.

**Decision.** The id only selects an entry. The entry's pin holds the finding's diagram of sets and its symptoms, and decides. Only the chosen design was built; the others
were rejected by reasoning, and have no numbers.

| option | why not |
| --- | --- |
| More exact ids | Tried earlier, and undone (bugs/broken-fallbacks-share-id.md). Each refinement also needs rules for former ids. |
| Sets alone | Two broken fallbacks fail under the same sets. |
| Exact fault ids | Routing chooses the replica, and the request chooses the path. |
| A diagram of normalized faults | Two replicas become one variable twice, and normalizing reorders the variables. `UncoveredSetSearch` compares multisets of keys on the stored diagrams instead, so the keys can change in a later release. Its two tests, one with 2 × 10¹² sets, take 0.8 s together. |
| A symptom in every `Judgement` | It would cover each set that ran, but changes the log. The reasons in `experiments.jsonl` and the trace in `diagnoses.json` exist in stored baselines too. |
| Every set of a new sample must be covered | Another request can reach the same cause through other calls. Only smaller sets, and those of the pinned request, count. |

**What stays.** A trace does not hold a database command's statement, so one query that is fixed while another of that table breaks is still covered. Calls are compared in one
trace for each finding. Renaming a called service makes an accepted finding `worse`. The rules for the ids of releases before 0.4.0 stay, since their baselines name calls differently.
