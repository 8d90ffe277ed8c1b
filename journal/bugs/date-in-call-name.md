# A finding with a date in its call did not replay on the next day

- **Found by** an independent model tester.
- **How it showed.** `NOT REPRODUCED: pass` for a date such as `20270108`, or one a week ahead.
- **Cause.** Only today's date with hyphens is masked, and no two runs of one day differ.
- **Fix.** The stored date matches the present one through an [alias](../call-names-across-processes.md). Masking every date would merge the calls for different days.
- **Test.** `CallNamesIT.aFaultMeetsTheCallThatHasAnotherValueInThisProcess`.
- **Cost.** A set runs once more for each alias that it needs.
