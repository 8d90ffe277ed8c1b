# A refresh got no faults if the first request made the same call

- **Found by** an independent model tester.
- **How it showed.** A failed refresh of a token gave a wrong answer, and the verdict was PASS.
- **Cause.** Only a call that the baseline lacked led to a [request after idle time](idle-time-call-no-verdict.md).
- **Fix.** So does a call that the first request makes and the last does not.
- **Test.** `LaterRequestsIT.aCallThatOnlyFollowsIdleTimeGetsItsFault`.
- **Cost.** One restart and one window for the baseline of each such request.
