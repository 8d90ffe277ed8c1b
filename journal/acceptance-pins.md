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

**Database commands.** The first version compared only ranks of attempts, and took any two tables for one defect if the requests differed. On real services that left
`cart:17` for alice accepted as `price:17` for bob, and a prefix that an attribute selects was `ongoing`. The pin now holds each faulted command's statement or key without values.

| option | why not |
| --- | --- |
| The statement of the finding's own run alone | Fixing the first of two accepted queries would be `worse`, and a swap of the second unseen. The fault-free trace names the first attempt of every other set. |
| An edited statement is the same if the old one is gone | A query that replaces another would be covered. A further column now needs `ldfi accept` again. |
| Tell `alice:cart`, `bob:cart` from `cart:items`, `price:items` by their text | Both are an attribute and a name. Only behaviour differs: a request that passed when the pin was written and fails now is `worse`. |

**What stays.** An attribute that selects a key is taken for data if its request was not sampled when the pin was written. Keys without a colon have no statement. Calls are compared in two
traces for each finding. Renaming a called service makes an accepted finding `worse`. The rules for the ids of releases before 0.4.0 stay, since their baselines name calls differently.

acceptance-decision.md has the later comparison of counts, and the decision that replaced the rules.
