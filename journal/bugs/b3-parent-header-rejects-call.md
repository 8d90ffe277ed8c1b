# A call with a forwarded B3 parent id was reset

- **Found by** an independent model tester.
- **How it showed.** PASS, since the call was rejected in every run and so had no points.
- **Cause.** The entry service got the id of the client's step as its parent id, and a request with that id counted as the client's own repeat.
- **Fix.** The entry service gets no parent id.
- **Test.** `CrashedCallerTest.callWithANewSpanIdAndTheForwardedB3HeadersIsNoRepeatOfTheClient`.
- **Cost.** None.
