# No fault cut a stream after a large first message

- **Found by** an independent model tester.
- **How it showed.** PASS for a reader that repeats page 0 after a crash.
- **Cause.** At most 64 KiB were held, so the caller got a part of the message.
- **Fix.** Up to 64 MiB of the first message are held.
- **Test.** `StreamCoverageTest.crashFollowsTheWholeFirstMessageOfAnOpenStream`.
- **Cost.** That memory, for the one attempt with the fault.
