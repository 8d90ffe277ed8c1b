# Credentials appeared in the reports

- **Found by** an independent model tester.
- **Symptom:** An `api_key` in a call's name, a saved token in a path, credentials in JSON objects, arrays and strings, and a token in a check's message were shown.
- **Cause:** Two different patterns masked scalar values, and only in quoted messages.
- **Fix:** `Credentials` is the one recognizer. `Secrets.maskCredentials` applies it, with the environment's values and the saved tokens, to names,
  messages, logs and checks. Text that is only compared keeps its credentials: masking bodies or the output of `build_id` would hide a changed
  response or build. A name gets `_` and no digest, so that a fault survives the rotation of a key.
- **Test:** `SecretsTest`; `CredentialsIT`, whose key differs in each process and whose finding must replay.
- **Cost:** Fault ids that held a credential change. Calls that differ only in such a parameter share a name, unless they race: then a CRC of the word that differs tells
  them apart, against which a weak password could be guessed. A process remembers its
  last 4,096 saved tokens, and cannot recognize one in a path before a step has saved it.

Call names have since got [digests](masked-call-names-merge-calls.md) in place of `_`.
