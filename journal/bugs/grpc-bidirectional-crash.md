# crash-during on a bidirectional stream was a timeout

- **Found by** an independent model tester.
- **How it showed.** PASS for a shop that counts a price twice after a crash.
- **Cause.** The first message was held until a second began, which depended on the first.
- **Fix.** A whole first message is released, and the instance crashes, at once if the request is still open, and otherwise after 100 ms.
- **Test.** `StreamCoverageTest.crashFollowsTheWholeFirstMessageOfAnOpenStream`.
- **Cost.** A unary call whose trailers are 100 ms late now delivers its message before the crash.
