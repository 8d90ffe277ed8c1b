# Diagnoses ignored --max-duration

- **Found by** an independent model tester.
- **Symptom:** `run --cluster` took 74 s of 65 s.
- **Cause:** That of max-duration-ignored-by-baseline-reruns.
- **Fix:** The same time limit, since diagnoses and reruns share the source of traces.
- **Test:** `TimeLimitTest.noDiagnosisRunsAfterTheDeadline`.
- **Cost:** A finding may lack its diagnosis.
