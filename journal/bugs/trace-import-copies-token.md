# The trace import copied a token in a path, and an Oracle password

Found by an independent model tester.

**How it showed.** A JSON Web Token stood in `request.path`, and `user/password@host` became the name of a service.

**Cause.** Only the Compose import checked paths for tokens, and a peer counted as a connection string only with a colon.

**Fix.** Both imports use `UrlPaths.mayHoldToken`. A slash before an `@` also marks a connection string. The first version of that pattern missed `token@host:443`.

**Test.** `ImportedAddressesTest`.

**Cost.** A traced path with a long id becomes a TODO.
