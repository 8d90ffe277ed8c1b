# The trace import merged gRPC peers

Found by an independent model tester.

**How it showed.** `dns:///payment:50051` and `dns:///shipping:50051` became one service, `unknown-peer`.

**Cause.** The removal of credentials knew no empty authority, and had one name for all that it could not parse.

**Fix.** It reads an empty authority, an IPv6 address and a password with `=`. Each peer that it cannot parse gets its own name.

**Test.** `ImportedAddressesTest`.

**Cost.** None.
