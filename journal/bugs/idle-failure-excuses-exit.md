# A response that fails after idle time excused an unrelated exit

- **Found by** a model that read the code.
- **How it showed.** A process exited in one window after a fault, and the set passed without a notice. The system also failed the first request after idle time, without faults.
- **Cause.** A worker that had not watched the request without faults did so after its first late failure, and dropped that failure if `hasIdleFailure` changed, whatever it was.
  The earlier value was also read only after the window, so by the code a concurrent change could make an excusable failure count. That order was not reproduced.
- **Fix.** The flag excuses only failed responses, and five windows must then pass. It is read before the window.
- **Test.** `RetainedEvidenceIT.aRequestThatFailsAfterIdleTimeWithoutFaultsExcusesNoExit`, which also runs the correct twin.
- **Cost.** Four more windows for the first watches of such a worker.
