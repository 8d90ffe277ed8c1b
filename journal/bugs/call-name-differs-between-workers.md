# A name that differed between workers gave a false PASS

- **Found by** an independent model tester.
- **How it showed.** PASS or `flaky` on four workers, for a call with its machine's name in the query.
- **Cause.** A fault that one worker had named met no call on another, and counted as a pass.
- **Fix.** A fault that has not fired is no pass, and gets an [alias](../call-names-across-processes.md).
- **Test.** `CallNamesIT.aFaultMeetsTheCallThatHasAnotherValueInThisProcess`. `aFaultMeetsNoOtherEndpointAndNoneOfSeveralSimilarCalls` and `theFaultOfAFallbackDoesNotMeetTheSimilarCallBeforeIt` test its limits.
- **Cost.** A set runs once more for each alias that it needs.
