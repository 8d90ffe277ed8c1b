# Only the last 2,000 bytes of a `build_id` counted

Found by an independent model tester.

**How it showed.** With 30 image ids, a change to the first got the earlier PASS. A changed check script outside the directory of the
services file did too.

**Cause.** The id was read as an excerpt for messages, which is also masked. Only `prepare` and `start` named code.

**Fix.** An output that the excerpt does not hold unchanged is replaced by its digest. The code that `reset` and `expect` name is nearby
code.

**Test.** `DeploymentIT.theStartOfALongBuildIdAndTheCheckScriptBelongToTheBuild`.

**Cost.** Such an id has another form, also for `--target-version`.
