# `--experiment-timeout` was ignored with `--target`

- **Found by:** a model tester's reading.
- **Symptom:** `run --cluster --target NAME --experiment-timeout D` was accepted, and the workers used the timeout of the registration.
- **Cause:** The option is part of a command's specification, which only `--target-command` creates.
- **Fix:** On a cluster it is refused without `--target-command`, and the message names `register-target`.
- **Test:** `ClusterBuildsIT.theTimeoutOfARegisteredCommandBelongsToItsRegistration`.
