# An outbox relay on a polled path got no faults

- **Found by** an independent model tester.
- **How it showed.** PASS with a warning, for a relay that loses a batch at status 503.
- **Cause.** Every untraced call with the name of a poll was disregarded.
- **Fix.** `BackgroundBodies` compares the bodies of such calls before and after the first request. Another structure is a coverage gap, so the verdict is `incomplete` and names the call.
- **Test.** `StreamCoverageTest.backgroundCallWhoseBodyARequestChangesIsAGap`, `CoverageIT`.
- **Cost.** The corrected twin is `incomplete` too, until it passes the trace context on or ignores the path.
- **Notes.** The call gets no faults itself: the proxy would have to hold each background request for its body, and one batch can serve several runs.
