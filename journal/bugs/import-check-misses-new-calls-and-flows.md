# `mesh check` missed new calls and flows

- **Found by:** an independent model tester.
- **Symptom:** A second call of one callee, a flow that starts at a known endpoint, and a new fallback gave exit code 0.
- **Cause:** The check looked only for unknown callees in traces without a failure, and for unknown endpoints.
- **Fix:** Each trace is replayed on the mesh and on a new import. A call that only the new import makes is a difference, and entries are compared with the flows.
- **Test:** `MeshCheckTest.aFurtherCallOrFlowIsADifference`.
