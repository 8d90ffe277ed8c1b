# After a kill, a deterministic defect was flaky

- **Found by** a model that killed and resumed campaigns.
- **How it showed.** "It passed in some runs, and failed in 1", for a call whose name holds a port.
- **Cause.** The logged failure made the runs under the old name flaky, and only passes were checked for faults that had not fired. So the new name was never learned.
- **Fix.** That check also covers a flaky set whose own runs have all passed.
- **Test.** `CallNamesIT.aLoggedFailureDoesNotMakeAFaultFlakyWhoseCallHasAnotherValueNow`.
- **Cost.** None.
