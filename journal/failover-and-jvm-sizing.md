# Failover time and the sizes of the JVMs

## The problem

Results must be acknowledged again within 3 s of the leader's death, but 200 busy workers on the same machine must not cause elections.
A worker should stay under 512 MiB and a coordinator under 2 GiB.

## Finding the new leader

A killed leader resets its connections, but a paused or unplugged one is only silent. A worker that tried the coordinators in turn would
spend its call timeout (2.5 s) on that one, after an election of 1 to 2 s, and then make a TLS handshake in a JVM that may be short of CPU.
gRPC's keepalive cannot be set under 10 s. Instead, every worker and client keeps a stream open to every coordinator, and a new leader
announces itself on it. Kills and pauses then cost the same.

The election timeout is 600 to 1,000 ms. A follower of Ratis checks only once in each timeout, so it notices a dead leader after one to two
of them; a timeout of 1 to 2 s would have missed the target.

## CPU for the coordinators

The first plan was `setsid nice java` for each worker. With automatic scheduling groups, Linux divides the CPU among sessions before it
looks at nice levels, so a coordinator would get 1/203 of the machine. All workers now share one session, at nice 15, and each coordinator has its own.
The price shows on a machine that is busy with other work, where the workers get little CPU.

`coordination.FailoverBenchmark`, 200 worker processes, 32 cores, a load average of up to 650 including other work:

| figure | value |
| --- | --- |
| Elections in 50 s without a fault | 0 |
| No acknowledgement after SIGKILL | 1,697 and 2,035 ms |
| No acknowledgement after SIGSTOP | 1,807 and 1,482 ms |
| Peak resident size of a worker | mean 200 MiB, largest 214 MiB |
| Peak resident size of a coordinator | largest 727 MiB |
| `cluster up` | 90 s |
| Results a second | 45: the workers were starved and still compiling, so this run loaded the CPUs but not the log |

## Heap sizes

A fixed limit that keeps a worker under 512 MiB would refuse large meshes on a machine with memory to spare. So the limit is the worker's
share of the machine, and the heap starts small: the serial collector, a 48 MiB young generation for each slot, and an old generation that
grows only with live data. Coordinators use G1 with a 50 ms pause goal, since a pause near 600 ms starts an election. Both compilers stay on.

An idle worker, measured 9 s after its start, two runs each:

| variant | CPU seconds | resident | private |
| --- | --- | --- | --- |
| No class archive | 3.4; 4.0 | 159; 174 MiB | 134; 150 MiB |
| A class archive recorded from a worker | 2.3; 2.1 | 134; 134 MiB | 110; 111 MiB |

Recording that archive needs a running cluster, which the first `cluster up` does not have. Nodes get the launcher's archive instead, which
holds the command line, the emulator and the solver, but not gRPC. Its own gain was not measured.
