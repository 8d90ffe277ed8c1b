# A user's message destination was copied into the mesh

- **Found by:** an independent model tester.
- **Symptom:** An endpoint had the name of one user's inbox.
- **Cause:** Destinations and database operations named endpoints without the limits of other attributes.
- **Fix:** They need five traces and at most 16 values for each service.
- **Test:** `TraceEvidenceTest.anAttributeNamesAnEndpointOnlyIfItHasFewFrequentValues`.
