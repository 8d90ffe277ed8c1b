# The black-box fault checker

## Problem

The simulation checks the state machine and the scheduler, but not Ratis, gRPC, disks or the client. The five promises had to be
checked on real processes by code that shares no assumption with the implementation, on a machine whose load average was often over
150 on 32 cores. The harness and the judge were written from the requirements and the manual; the source was read only afterwards, for
the planted bugs.

## Decisions

**Seeing a lost result.** The obvious check, "every acknowledged result is in the export", cannot see a loss: the search runs the lost
experiment again, and the export is complete. None of the three plants that lose results failed it. What shows a loss is a task that
is acknowledged as `counted` twice (8, 96 and 745 violations on those plants), or a status with fewer experiments than had been
acknowledged, which needs a read between the loss and the repetition and caught only the old-disk plant.

**Promise 5 without tight timeouts.** "No status shows a new verdict during a fault" is wrong, because a verdict from before the fault
may be read during it, and a client call took up to 17 s under load. The judge instead brackets each barrier between events that must
precede it and the first read that shows the verdict. A probe campaign that is submitted after the fault began gives a bracket with no
timing assumption. The cost is that a verdict which is first seen after the fault has ended is never blamed.

**Power loss on one machine.** SIGKILL keeps the page cache, so it cannot test a sync. Each coordinator has an ext4 file system on a
loop device, and `EXT4_IOC_SHUTDOWN` without a log flush drops the unsynced writes. The same file system gives the full disk. Ratis's
own unsafe flush syncs in the background at once, a window of about one sync; the plant therefore delays the syncs by a second. The
narrow window was not tried as a plant. The real system met it on separate machines, in 16 power losses of all five coordinators with
disks capped at 150 operations a second. Freezing the backing file system would widen the window locally, but a killed harness would
leave processes blocked in the kernel, so it was not built.

**Isolation.** A run enters private mount, network and pid namespaces, so parallel runs share addresses and need no clean-up code.
Two surprises: JVMs in different pid namespaces collide in `/tmp/hsperfdata_root`, and a `git pull` that replaced the working directory
made every new JVM fail. The run now has its own tmpfs there, and works in its own directory with a copy of the jar.

**Clock skew.** Checks that compare a worker's times with a client's skip the workers whose clocks were skewed. The checks by identity
still cover them.

**Repairs that may lose results.** `recover` and `restore` may lose acknowledged results and reuse ids, which fails nearly every check.
Judging each epoch as its own run would not show that the earlier results survive. Instead the fault log has a rollback interval, from
the last time that must survive to the end of the command; the judge skips the acknowledgements and reads inside it, and nothing else.
For a recovery that time comes from the survivors' commit index. A recovery from a majority of the logs gets an interval that is only as
long as the command, so it may lose nothing. A backup that lacks recent entries then shows as a task that is counted twice.

That plant was detected twice and then missed once: with a snapshot threshold of 64 KiB, a routine snapshot was written within a second
of each backup's start, so the planted bug lost nothing. It now runs with a threshold of 64 MiB, where the snapshot is always old.

**The embedded log.** It has no worker history, so the progress line stands in for acknowledgements. To read the log after a power loss
without repeating lost experiments, the harness resumes with a spent budget. The first version used `--max-experiments 1`, but a lowered
experiment budget still runs what is open (77 became 161), which hid a loss after three of the plant's four power losses.
`--max-duration 1ms` lets at most a few more run, and all four show it.

## What it found

| finding | how |
| --- | --- |
| After a 65 s pause, the old leader never appended again, and the cluster stayed degraded. Two appends ran at once in Ratis, and its chain of composed appends kept that failure for ever. | Seed 2, five coordinators: no recovery in 3 minutes. Composed appends are now off. |
| When the leader's disk filled, `ldfi wait` exited with code 4: the closed Raft log's exception was passed on as an internal error. | Seed 2, five coordinators, twice: the exit code check. A closed log is now reported as unavailable. |
| A restore onto an empty disk, under a clock 20 minutes behind, exited with 0 and was then undone: the epoch is numbered by the time of day, so the coordinator copied the previous log back. | Read in the source, then shown on separate machines. That coordinator now waits. |
| After `replace --host`, the certificate did not name the new host, so HTTPS clients refused its metrics port. | The harness's own health check. The runbook now reissues the certificates. |
| A gap in the judge: the first form of the empty-queue plant gave `no-bug` to campaigns that could then not be exported, and only exports were compared with the expected files. | The judge now checks the verdicts in `status` too. |

## Runs

| setting | build | faults | counted results | outcome |
| --- | --- | --- | --- | --- |
| One machine, 7 runs | before the append fix, or the full-disk fix | 230 | 181,186 | 1 hang; exit code 4 in 2 runs |
| One machine, 5 runs on 2 and 8 cores | the same | 155 | 152,098 | passed |
| One machine, seed 2 again and 12 full disks | `eb0b779`, with both fixes | 49 | 54,704 | passed |
| 5 coordinators and 20 workers on 25 machines, 422 campaigns | before both fixes | 112 | 322,273 | passed |
| The same, 137 campaigns | `2b605a2`, with the append fix | 45 | 95,750 | passed |
| 5 coordinators and 16 workers on 23 machines, 293 campaigns, with destroyed machines and every repair | `36c91e2` | 65 | 212,071 | passed |
| One machine, `check-all`: 6 runs with every repair, the embedded run and 8 plants, in 36 minutes | `06bd9b4` | 330 | 322,124 | passed |
| One machine, at a load average of up to 220 | `7eba7cd` | 53 | 49,415 | passed |
| 5 coordinators and 16 workers on 22 machines, 130 campaigns, 6 of them on the 180-service mesh | `8136920` | 24 | 88,772 | passed |
| One machine, every scenario on 3 and on 5 coordinators, and the embedded run | `8136920` | 110 | 108,143 | passed |

Faults are lines of the fault log, so a three-way partition counts twice and a rollback once. No run of the real system showed a lost or
doubly counted result, a wrong answer or a verdict while degraded.
