# A mesh with a race declared `fixed_timing`

Suspected by an independent model tester, from reading.

**How it showed.** With `--evidence plain`, inference started on a promise that the mesh does not keep. No wrong answer was reproduced.

**Cause.** `PlainEmulator` declared all promises for every mesh.

**Fix.** A mesh with a race or a hedged call leaves that promise out.

**Test.** `PlainRaceTest`. The hedged mesh of `InferredSearchTest` now declares the false promise itself, so it still tests the learner's handover.

**Cost.** Such a mesh gets the whole-run search under `--evidence plain`.
