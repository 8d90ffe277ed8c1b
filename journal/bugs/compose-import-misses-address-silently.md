# The Compose import missed addresses without a TODO

- **Found by** an independent model tester.
- **Symptom:** `app:example@tcp(mysql:3306)/app`, an address in a JSON list and `DB_HOST: MySQL` were neither redirected nor listed.
- **Cause:** The pattern allowed few characters beside a host, and host names were compared with their case.
- **Fix:** `HOST:PORT` is found anywhere, a bare host also between quotes and brackets, and the case is ignored.
- **Test:** `ImportedAddressesTest`.
- **Cost:** None.
