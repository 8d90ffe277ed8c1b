# Lead: a size that is falsely complete

Unreleased work after 0.3.0 was said to close a path to a falsely complete size. Its journal, changelog and test names do not identify that path.

**Not found.** That work guards `markDetermined` against witnesses that are pending in unfinished waves, and against deferred searches.
Neither state exists here: each job counts every witness and probe that it meets, and a size is determined only if that count is 0.
In `JobBatch`, each cancelled search leaves another that covers its scope, and a pending job is opened before the batch can count as finished.

That was from reading. `DifferentialCase` compares the sets with the oracle each time the complete size changes.

## The experiment

The state in question is a wave with no room for a run. The differential tests did not reach it: in 200 generated cases with 128 workers and packing, no run
was left out of a wave, since their meshes are too small. So a patched copy of `RoundRuns` limited each wave to 1 to 5 runs, with no audit.

| search | cases | with a run that did not fit | differ from the oracle |
| --- | --- | --- | --- |
| Unchanged, with small waves | 1,000 | 128 | 0 |
| With a planted defect, which determines a size after a full wave | 200 | 23 | 22 |

So the comparison detects such a path, and found none. The patch is not part of the tests.
