# The spans of one trace were not joined across formats

- **Found by:** an independent model tester.
- **Symptom:** A flow ended where the services changed from OTLP to Zipkin.
- **Cause:** Only Zipkin's ids were cut to 64 bits.
- **Fix:** All ids are normalized alike, and a 64-bit id joins the trace that ends with it.
- **Test:** `ImportPropertyTest.repeatingSplittingAndReorderingTheSourcesKeepsTheMesh`.
