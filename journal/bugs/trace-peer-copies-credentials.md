# Credentials in a span's peer became a service's name

- **Found by** an independent model tester.
- **Symptom:** `peer.service: postgres://app:PASSWORD@store/shop` put the password into the draft.
- **Cause:** The attribute was taken as a name.
- **Fix:** Only the host of a URL or a connection string is taken. If it cannot be told from a password, the service is named `unknown-peer`.
- **Test:** `ImportedAddressesTest`.
- **Cost:** None.
