# crash-mid-response#COUNT delivered fewer messages

- **Found by** an independent model tester.
- **How it showed.** With messages of 150 KiB, `#5` delivered as few as one, and `inject` called the fault unreached.
- **Cause.** The connection closed while HTTP/2 flow control still held data. The points came from the cut response, which had no message after the cut.
- **Fix.** The crash follows the last write. The connection is then half-closed, since a reset would destroy unread bytes. A cut stream counts one further message.
- **Test.** `GrpcProxyTest.cutDeliversMessagesThatExceedTheWindowOfFlowControl`, `StreamCoverageTest.cutStreamStillOffersItsOwnCut`.
- **Cost.** A caller that never reads postpones the crash to the end of the run.
