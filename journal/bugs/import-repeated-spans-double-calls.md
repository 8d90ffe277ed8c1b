# A trace in two files doubled its calls

- **Found by:** an independent model tester.
- **Symptom:** The mesh had a second call without the retry, which gave a false finding. The order of spans with one id also changed the mesh.
- **Cause:** Each record was a span.
- **Fix:** Records with one id, service and kind are merged, and the spans of a trace are sorted.
- **Test:** `ImportPropertyTest.repeatingSplittingAndReorderingTheSourcesKeepsTheMesh`.
