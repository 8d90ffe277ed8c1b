# Bulkheads and breakers that no traversal found stayed real

- **Found by:** an independent model tester of 0.6.0; the static case was in the project's own records.
- **Symptom:** A bulkhead in an `Optional`, a registry, a composed function, a large graph or a static field never rejected a call.
- **Cause:** Only objects that a traversal of the captured fields found were simulated.
- **Fix:** The instrumented classes of Resilience4j ask the run for their state at each use. The traversal now decides only whether the search may predict.
- **Test:** `PolicyStateTest.bulkheadRejectsHoweverItIsReached`, `staticBreakerRecoversInVirtualTimeAndStaysUnchanged`.
