# A large counter threshold exhausted the heap

Found by an independent model tester.

**How it showed.** A breaker with `threshold: 1000000000` gave `internal-error`.

**Cause.** `CounterEvents.weaken` allocated one event for each unit of the threshold.

**Fix.** The additions of a bound saturate at 128, and a true test needs at most that many. The bounds only get coarser, so derivation decides what they leave open.

**Test.** `CounterEventsTest`.

**Cost.** A run with over 128 additions to a counter with a higher threshold may need more derivations. This is not measured.
