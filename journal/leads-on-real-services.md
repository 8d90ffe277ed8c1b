# Leads on real services that a tester had not reproduced

| lead | result |
| --- | --- |
| The baseline's window starves behind early answers. | Fixed earlier: that watch waits for no leader. |
| A wrong 2xx answer is excused as a spent retry budget. | Fixed earlier, in `RetryBudgets`. |
| A failure between one and two windows after a start is blamed on a held crash. | Fixed earlier, by a control that lasts as long. |
| The check of a later request is never repeated. | Reproduced, and [fixed in part](bugs/check-of-later-request-not-repeated.md). |
| A background message during the first check makes it count as proxied. | Reproduced and [fixed](bugs/late-work-like-the-check.md). |
| A database job at each full minute is taken for late work. | Reproduced and [fixed](bugs/job-with-a-period-above-the-window.md). |
| A check without `${run_id}` is not repeated after later requests. | True. The verdict now says so (`unkeyed-check`). |
| A late TCP reply cannot be injected. | True, by reading: TCP services get no `delay-response`, as docs/fault-kinds.md says. It would be a new kind of fault, and was not built (`ProxyKnownIssuesTest.commandOffersAReplyAfterTheTimeoutOfItsCaller` is the expected failure). |
| Under load, a closed connection never counts. | True, by reading, and kept. It needs a stall of ldfi in every run, and gives a flaky set. Counting such runs would give a false finding where the stall closes the connection. |
| Secrets in WebSocket messages reach the output or the logs of a cluster. | Not reproduced. A service sent two secrets from the environment, one of them not ASCII, and a `password` field in its messages and in a poll, and its check printed them. After a campaign on a cluster with four findings, no word of them was in the output, the nodes' logs, the worker's history, the Raft log or its snapshot. |
