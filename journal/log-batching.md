# Batching on the Raft log

## The problem

The target is 20,000 durable results a second. Ratis had committed about 280 entries a second one at a time, and 2,800 with 64
outstanding, so one entry for each report cannot reach it.

## Options

`coordination.CapacityBenchmark --delay-ms 5 --intervals 7`: 200 workers in one JVM, three coordinators, one disk. The table has the last
two intervals of one run each. The machine's 32 cores had a load average of 160 to 260 from other work, so only the first difference is
beyond the noise.

| variant | results/s | p99 acknowledgement | leader's cores |
| --- | --- | --- | --- |
| One entry for each report, 64 outstanding | 2,173; 2,288 | 1,784; 1,579 ms | 2.1 |
| **Reports that wait share an entry, 4 outstanding** | 10,250; 11,529 | 511; 467 ms | 1.3 to 1.4 |
| The same, with the commit-index entries of Ratis on | 8,131; 9,610 | 868; 629 ms | 1.6 to 2.0 |
| The same, 1 outstanding | 14,610; 14,765 | 350; 304 ms | 1.2 to 1.3 |
| The same, without the 1 ms that Ratis waits between appends | 12,694; 14,736 | 416; 329 ms | 1.7 to 1.8 |

Batching is done by the scheduler's `Proposer`, without a timer: an idle log gets a command at once. The commit-index entries are off;
they added 60% more entries for fewer results, and a new leader recomputes the index anyway. The 1 ms wait stays.

## Decisions made from the source, without a measurement

- The leader submits entries in its own process. A Ratis client would add a TLS hop on loopback.
- Ratis takes snapshots on the thread that applies entries, which would stop acknowledgements for the whole write. The state is captured
  there and written on another thread, and `takeSnapshot` only reports one that has finished.
- A snapshot is due when the log has grown by half of the last snapshot, so the bytes written stay linear in the log.
