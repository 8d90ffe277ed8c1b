# A new worker's explanation erased a later failure

- **Found by** an independent model tester who read the code. Only a unit test has reproduced it.
- **How it showed.** A process forgot a failure that counted, so later passes could decide its set.
- **Cause.** A worker that read a failure and the late work that explains it logged that explanation again, with a random id, behind later failures.
- **Fix.** An explanation has the id of the latest failure that it covers. Equal ones are logged once, and one of an earlier failure has no effect.
- **Test.** `FailureLogTest.anExplanationThatANewWorkerRepeatsErasesNoLaterFailure`.
- **Cost.** None.
