# Lost spans of 100,000 requests exhausted the heap

An independent model tester saw it once, and a model reproduced it.

**How it showed.** A crash that loses spans ran for each request. With `--pack off`, the next solver job filled 2 GiB.

**Cause.** Each run had a bit set of requests, in the job and again in the diagram. With both removed, the campaign still hung for over five minutes: each
failed run was compared with every request.

**Fix.** A run of one group lists its requests, a set is reported once for each cause, and `FindingTable` has an index of the requests. The campaign now
completes in 17 s.

**Test.** `AnswerSizeTest.answerGrowsLinearlyWithTheRequestsThatLoseSpans` for the job. Only the reproduction shows the other two causes.
