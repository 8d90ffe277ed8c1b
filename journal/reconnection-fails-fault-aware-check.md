# A check that reads `LDFI_FAULTS` rejected a reconnection

- **Found by** an independent model tester.
- **How it showed.** The check allowed 503 only under faults, so the request that directly followed a crash gave a finding.
- **Cause.** That request may have the statuses that faults allow, but its check got no faults.
- **Fix.** Its check gets the faults that it follows. The requests at the end of a window still get none.
- **Test.** `LaterRequestsIT.theCheckOfTheNextRequestGetsTheFaultsThatItFollows`.
- **Cost.** None.
