# The repeated check rejects state that has correctly advanced (partly open)

- **Found by** an independent model tester.
- **How it showed.** The check compared the response "queued" with the stored status. The next request sent the order, and the set got a finding. Release 0.3.0 passed it.
- **Cause.** The check is [repeated after later requests](next-request-commits-failed-order.md), with its old response.
- **Fix.** After a status of 2xx, it is no finding if the state passes with the response to a run without faults (`CheckRunner.repeatCheck`). It is a pass if the status
  changed to 202, which announces later work, and if that check fails for an unused run id, so that it has seen the work.
- **What failed.** At first any 202 sufficed. An independent model tester then got a PASS for a committed order that an API had rejected in the body of its usual 202.
- **What stays open.** The other cases are a coverage gap, as is the tester's system, which answers 200. No verdict is possible there: with "declined" for "queued" and "paid" for "sent", the
  same calls and exit codes show a defect. A check that ignores the state after a normal response cannot tell a sent order from a lost one either.
- **Test.** `LaterRequestsIT.theNextRequestMayOnlyCompleteAnAcceptedOrder` and `progressThatMayBeADefectIsAGap`; the expected failure `aQueuedOrderThatTheNextRequestSendsIsNoFailure`.
- **Cost.** A request that is declined under status 2xx and committed by the next can give `incomplete` with the check's message, in place of a finding. Release 0.3.0 passed it.
