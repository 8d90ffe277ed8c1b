# A mesh host that was paused during its start hung `run`

Found by an independent model tester.

**How it showed.** No experiment ran, and the command never exited.

**Cause.** The wait for a host's address had no timeout, and held the pool's lock.

**Fix.** A host that does not listen in time is ended and left out.

**Test.** `LocalHostPoolIT`.

**Cost.** The campaign starts 30 s late in that case, or more with more hosts than cores.
