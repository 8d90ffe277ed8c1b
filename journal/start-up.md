# Start-up time of the command line

## Problem

`ldfi fault-sets DIR` does a few milliseconds of work, and took over a second of CPU. A class-loading log showed two costs:
picocli reading the options of some 40 commands, and loading and verifying Jackson and picocli.

## Options

`fault-sets` on the result of `playback.yaml`, with SerialGC and the C1 compiler alone; the mean of 8 runs under hyperfine. The
machine was heavily loaded by other work, so the figures are CPU time (user and system).

| variant | CPU ms |
| --- | --- |
| all commands parsed, no class archive of ours | 1,387 |
| only the named command parsed | 1,088 |
| that, with a dynamic archive (`-XX:ArchiveClassesAtExit`) | 958 |
| that, with a static archive (`-Xshare:dump` from a class list) | 759 |

The dynamic archive came first, and I expected it to halve the time. On Java 17 it skips picocli, whose class files are of an old
version. The static one takes most of them, but needs a second JVM run to create; the launcher does that once for each jar and JVM.

A mistake nearly hid the gain for `run`: `-XX:MaxRAMPercentage=50` on a 128 GiB machine turns off compressed pointers, and the JVM
then silently ignores the archive. `-XX:+UseCompressedOops` makes it cap the heap instead.

Not tried: a native image, which needs another toolchain; and training the archive on a cluster client, so gRPC's classes still
load from the jar.

## Later changes

| change | gain |
| --- | --- |
| `javac -XDstringConcat=inline`, so that the JVM generates no code for a concatenation | CPU time, the mean of 16 runs in alternating blocks on a loaded machine: `validate` 929 to 787 ms, `report` 3,603 to 3,163 ms, `run` on example.yaml 5,480 to 4,890 ms |
| The mesh is parsed once in a command, not two or three times; the manifest once for each directory | Not timed by itself. In the profile a parse of playback.yaml takes 0.17 s of the main thread. |
| Not kept: a class archive trained on a cluster client | `status` 2.5 to 1.8 CPU s. The training would have to start a cluster, or connect to ports that the user did not name. |

What remains outside a campaign of playback.yaml, 2.2 s on 32 cores, is flat: no part takes over 0.4 s, and nearly all is code that runs once.

## The serial phases of a campaign

playback.yaml at three faults took 10.3 to 10.9 s on 32 idle cores, against 8.0 to 9.9 s in 0.4.0, with under 80 CPU s. The phases were: start 1.7 s, first runs 0.8, rounds of probes 2.5,
sizes 1 and 2 together 1.6, size 3 from 2.8 to 3.1, and reports 1.4.

| change | gain |
| --- | --- |
| `WarmUp` searches the starter mesh and prepares the JSON and XML writers on two threads. | example.yaml on 4 cores: 2.2 to 2.35 s before, and 1.8 to 2.3 s after, in 8 runs each. On 32 cores the first run of playback.yaml ends 0.5 s sooner. |
| `Invocation.splitPath` does not look behind each character, and the dependencies are measured beside the report. | The reports of playback.yaml took 1.0 to 1.1 s. |
| Shorter family jobs while workers are idle | None on 32 cores. |
| An initial heap of 8% of the memory | playback.yaml: 9.0 to 10.1 s against 9.7 to 11.6 s, three runs each. The peak resident size doubles to 8 GiB. |
| A run graph grows with the work so far. | Not timed apart. |
| Not kept: the C1 compiler alone | example.yaml 1.3 to 1.6 s against 1.7 to 1.9 s, and playback.yaml 8.6 to 10.0 s. The launcher cannot know that a campaign is short, and the Vector API needs C2. |
| Not kept: lower compiler thresholds, all compiler threads from the start, 8 collector threads, loading classes ahead | Within the noise, or worse. |

With all kept changes, playback.yaml took 8.8, 9.8 and 10.8 s, alternating with 8.2, 9.2 and 9.8 s of 0.4.0. example.yaml took 1.7 to 2.0 s against 1.9 to 2.6 s, and `ldfi exhaustive` takes 0.7 to 0.9 s.

I took size 3 for a slow spread of jobs, since it used 17 CPU s in 3 s. Shorter jobs changed nothing. With 32 threads on 4 cores, the collector's log then showed two full collections of 2 to 3 GB, about as much as the threads' graphs take.
Shorter jobs also exposed that a job could end after resolving its conflicts, which the next job resolves again; a job now gets past them.

What stands in the way: most of this code runs once, in the interpreter. Loading 2,900 classes takes 0.1 s, and the rest is flat.
