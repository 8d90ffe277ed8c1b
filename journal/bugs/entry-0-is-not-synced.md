# "entry 0 is not synced" in a follower's log

A model developer saw this message once. It was not reproduced. By the bytecode of Ratis 3.3.0, it shows `AppendBarrier` at work, and no loss.

`SegmentedRaftLogWorker.WriteLogTasks` completes a write at once if its index is at most that of the last flush. That field starts at 0, not at -1. So in a new
log, Ratis reports entry 0 as written before its flush, which it defers while other writes are queued. The barrier compares the reply with the log's flush index, and
fails the call in place of acknowledging the entry. The leader then repeats the append.
