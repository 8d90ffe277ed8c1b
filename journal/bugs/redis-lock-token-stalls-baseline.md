# A periodic Redis command with a random base64 token kept the campaign from starting

- Found by: an independent model tester.
- Symptom: a correct system that sends `SET leader TOKEN PX 200 NX` twice a second ended `INCOMPLETE (max-duration)` with no experiment and no cause.
- Cause: `MessageContent` took the letters between the `-` and `_` of a token for words. Those commands never matched a poll, so runs never became idle.
- Fix: `RandomIds` learns which tokens vary randomly in a system that has served no request, and replaces them by numbers. A constant prefix or
  suffix, such as `lock_`, stays a word. A rule by spelling alone was rejected: it would let a poll of `lock_TOKEN` hide a request's `cart_TOKEN`.
- If messages still keep a run without faults from ending after a complete idle watch, `BackgroundCommands.recordUnsettledRun` names them in a
  warning and a coverage gap. That path has no test.
- Tests: `VaryingPollTest.commandWithABase64IdIsAnAttemptOnlyIfItsPrefixDiffers` and `camelCaseNamesAreNoIds`.
- Cost: one more scan of each sample, not measured. Ids of under 16 characters, or in one letter case, can still yield words.
