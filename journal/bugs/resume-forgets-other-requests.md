# Resuming a campaign with `--requests` turned a finding into a pass

- **Found by:** an independent model tester.
- **Symptom:** A fault that breaks another request passed after an interruption.
- **Cause:** The process sent only the other requests that it had run itself.
- **Fix:** A local campaign names all its requests to the target, as a replay does.
- **Test:** None of its own; that of [requests-file-finding-does-not-replay](requests-file-finding-does-not-replay.md) covers the mechanism.
- **Cost:** None. A worker of a cluster still knows only the services file's requests and those that it has run.
