# `mesh check` missed changes that only traces show

- **Found by:** an independent model tester.
- **Symptom:** Fewer replicas, a handler that now answers 404, and successes far above the timeout gave exit code 0.
- **Cause:** Observed values other than timeouts were not compared, and one agreeing trace excused all others.
- **Fix:** Observed values are compared with a tolerance for sampling. An outcome differs if a new import agrees with the trace.
- **Test:** `MeshCheckTest`.
