# A call that only followed idle time prevented a verdict

- **Found by** an independent model tester.
- **How it showed.** A PostgreSQL pool reconnected after the window and ran a query for its new session; another service refreshed its token. Both correct systems ended as `incomplete`. Release 0.3.0 passed them.
- **Cause.** A rare phase was reached by a count of requests, never by elapsed time, so the call could not be repeated.
- **Fix.** A long baseline ends with one request after a window of idle time. If that makes a call that most others lack, each set also runs in such a phase.
  The phase is repeated only after a failure, or if no other phase fires its faults.
- **What failed.** At first a refresh during the long baseline also became a phase by its index. That phase made the call only by chance, which left the set flaky.
- **Test.** `LaterRequestsIT.aCallThatOnlyFollowsIdleTimeGetsItsFault`.
- **Cost.** One window for each long baseline. With such a call, three more windows for each set, and one for each repeat of a set that aims at the call.
