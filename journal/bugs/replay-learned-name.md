# A finding with a learned mask did not replay

- **Found by** an independent model tester.
- **How it showed.** `NOT REPRODUCED: pass` for `error:stock.get.level.client=_@1`.
- **Cause.** The value changed only at a restart, so the replay never learned the mask.
- **Fix.** A masked value matches the local one through an [alias](../call-names-across-processes.md).
- **Test.** `CallNamesIT.aFaultMeetsTheCallThatHasAnotherValueInThisProcess`.
- **Cost.** A set runs once more for each alias that it needs.
