# Lead: a size that is falsely complete

Unreleased work after 0.3.0 was said to close a path to a falsely complete size. Its journal, changelog and test names do not identify that path.

**Not found.** That work guards `markDetermined` against witnesses that are pending in unfinished waves, and against deferred searches.
Neither state exists here: each job counts every witness and probe that it meets, and a size is determined only if that count is 0.
In `JobBatch`, each cancelled search leaves another that covers its scope, and a pending job is opened before the batch can count as finished.

This is from reading, so it is no proof. `DifferentialCase` compares the sets with the oracle each time the complete size changes.
