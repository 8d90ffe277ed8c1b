# The repeated check rejects state that has correctly advanced (open)

- **Found by** an independent model tester.
- **How it showed.** The check compared the response "queued" with the stored status. The next request sent the order, and the set got a finding. Release 0.3.0 passed it.
- **Cause.** The check is [repeated after later requests](next-request-commits-failed-order.md), with its old response.
- **Not fixed.** Accepting the state if it passes with a response without faults was rejected: an order that is declined, and then committed by the next request, would pass in the same way. The verdict now says that the check passed until later requests.
- **Test.** `LaterRequestsIT.aQueuedOrderThatTheNextRequestSendsIsNoFailure`.
- **Cost.** Such a check must accept the later state. The test is an expected failure.
