# A call in a random sample of the requests was flaky, or passed untested

- **Found by** an independent model tester; the false pass by a test of the fix.
- **Symptom:** A correct system that makes one call in 20% of its requests sometimes ended as flaky. A pair with a fault in that call could pass although the fault had never fired.
- **Cause:** Runs without the call are void, and counted toward limits that were meant for delays: ten for a watch, and twelve for slow runs. A few runs of the other fault without the call were taken as proof that it prevents the call.
- **Fix:** `SampledCalls` records the calls that only some runs from one state make. Their faults are awaited for 132 runs, and a set in which no run shows them to have fired needs 44 passes.
- **Wrong guess:** That a short baseline which looks like a rotation leads to a report of hidden state. Its test passed without a change.
- **Test:** `SampledCallsIT`.
- **Cost:** The crash of a service that only some requests call needs 44 passes, also if they are slow. Its window for late work may follow a run without the call; that of a fault in the call itself does not.
- **Open, for pairs:** Few runs make two sampled calls at once, so their pair can be flaky. `SampledCallsIT.aPairInTwoSampledCallsPassesIfFewRunsMakeBoth` is expected to fail.
