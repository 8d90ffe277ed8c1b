# Registered services got the fault kinds of a mesh

Found by an independent model tester.

**How it showed.** A client without the registration got PASS, because `error` was never injected.

**Cause.** The client guessed the emulator's kinds.

**Fix.** Such a client is refused, unless a worker has the name as a command.

**Test.** `ClusterBuildsIT.aClientWithoutTheRegistrationDoesNotGuessIt`.

**Cost.** The client needs a copy of `targets/NAME.json`.
