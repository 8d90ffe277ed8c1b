# A retry without its parent span made a required call optional

- **Found by:** `ImportPropertyTest`, at seed 706 of 1,500.
- **Symptom:** A handler's call failed, and its retry succeeded. Without the retry's parent, the call got `map: {error: degraded}`, and nothing was listed.
- **Cause:** An attempt that belongs to no handler was dropped, so the handler seemed to have survived the failure.
- **Fix:** If such an attempt starts during a handler of its service, that invocation shows no tolerance, and the endpoint is listed.
- **Rejected:** Attaching the attempt to that handler. If the lost span was another handler of the service, the mesh would get a required call that does not exist.
- **Test:** `TraceEvidenceTest.aRetryWithoutItsParentSpanMakesNoCallOptional`.

A retry that has lost all its spans still looks like a survived failure, and no trace can show otherwise.
The calls below a lost server span vanished too, and one line now names their services.
