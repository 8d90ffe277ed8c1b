# Jitter was not deterministic beside other tests

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A correct test failed if another thread called `Math.random`.
- **Cause:** The simulation overwrote the state of the JVM's one generator.
- **Fix:** Instrumented code draws from the seed while a policy computes an interval, and the generator is untouched.
- **Test:** `PolicyStateTest.jitterIgnoresTheDrawsOfOtherThreads`.
