# A registered mesh was not pinned by a client without the registration

Found by an independent model tester.

**How it showed.** A resumed campaign passed on the results of two meshes.

**Cause.** With `--requests`, the client submitted a name without a digest.

**Fix.** Such a client is refused, unless a worker has the name as a command. For a command, the first result pins the digest of the
registration.

**Test.** `ClusterBuildsIT.aClientWithoutTheRegistrationDoesNotGuessIt`.

**Cost.** The client needs a copy of `targets/NAME.json`, as the manual already said.
