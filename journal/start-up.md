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
