# The messages of two subscribers swapped their numbers

- **Found by:** an independent model tester.
- **Symptom:** A defect in one subscriber of a Redis channel was flaky, and one of six replays failed.
- **Cause:** Both messages have equal bytes, so only their order named them.
- **Fix:** A subscription's instance is looked up. It enters the name as any header does that racing calls have swapped.
- **Test:** `SubscribersTest`.
- **Limits:** Subscribers in one process, or whose process is unknown, still swap. One with `proxy: false` gets its name.
- **Why that has no fix:** Two subscribers of one channel send the same `SUBSCRIBE` and get the same message. They connect in either order, from ports that the kernel chooses. In one process, or behind
  a container runtime's port forwarding, the sockets also have one owner. Exchanging the two then changes nothing that the proxy can see, so no name can follow one of them across a restart.
