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
