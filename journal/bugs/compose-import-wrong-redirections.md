# The Compose import redirected values that it must leave

- **Found by** an independent model tester.
- **Symptom:** `BASIC_AUTH: admin:12345` became an address and a published port, `grpcs://` lost its host name, and `CATALOG_PORT` beside a URL was ignored.
- **Cause:** Any `SERVICE:NUMBER` was an address, and any scheme but four was free of TLS. A port variable counted only beside a bare host.
- **Fix:** Only schemes known to have no TLS are redirected. A doubtful number is not copied, and gets a TODO. So does a URL with a port variable, whose port is published.
- **Test:** `ImportedAddressesTest`.
- **Cost:** An unknown scheme becomes a TODO.
