# After a resume, faults that never fired counted as passes

- **Found by** an independent model tester.
- **How it showed.** PASS for a defective system after `--max-experiments 2` and a resume.
- **Cause.** The call's name had a port, which the resume changed.
- **Fix.** A fault that has not fired is no pass, and gets an [alias](../call-names-across-processes.md). Without one, the search starts again.
- **Test.** `CallNamesIT.aFaultMeetsTheCallThatHasAnotherValueInThisProcess`.
- **Cost.** A set runs once more for each alias that it needs.
