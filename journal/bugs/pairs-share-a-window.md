# Sets of two or more faults shared a window

- **Found by** an independent model tester, for single faults.
- **How it showed.** PASS although a first request did harmful late work, or a later request had cancelled it.
- **Cause.** Only the first run of a shared window was on new processes, and only the last was left alone. The first fix covered only the first request of single faults.
- **Fix.** Windows are shared only if the whole system is declared `stateless`.
- **Test.** `PassEvidenceIT.theLateWorkOfAFirstRequestIsSeenForEachOfSeveralConcurrentPairs`.
- **Cost.** A window for each phase of each passing set. By calculation, 450 pairs at the default of 35 s wait 8.75 hours on one copy, and 16 minutes on 32.
