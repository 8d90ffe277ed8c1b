# A follower with a smaller heap exited under campaigns that the leader had admitted

- **Found by:** a model's reading, and then reproduced on a local cluster.
- **Symptom:** Two coordinators had heaps of 1 GiB, and a follower 128 MiB. Under two campaigns with `--confirm 1900` on a mesh of 8 million sets, the follower exited with `OutOfMemoryError` after about a minute.
  The cluster was degraded in 6 of 12 samples. No answer was wrong.
- **Cause:** Every coordinator runs each search, but the limits followed the leader's heap.
- **Fix:** A coordinator reports its heap, and the leader scales its limits to the smallest. It remembers the value of a peer that has stopped answering.
- **Test:** `SizeLimitTest.theLimitsFollowAFollowerThatRestartsWithASmallerHeap`.
- **Cost:** Such a cluster holds only what its smallest voter can. Both campaigns above used to finish, given a supervisor that restarted the follower, and now end with `limit-exceeded`.
