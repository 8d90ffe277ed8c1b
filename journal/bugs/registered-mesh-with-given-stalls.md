# A registered mesh with a given fault stalled

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Every control run was judged incomplete, so no failure and no probe was accepted.
- **Cause:** The target ran the control with the given fault, and the worker checked the evidence against the experiment without it.
- **Fix:** `ExperimentRunner` adds the given fault before it checks, and to the control session of a probe.
- **Test:** `RegisteredMeshIT`.
