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
looks at nice levels, so a coordinator would get 1/203 of the machine. All workers now share one session, and each coordinator has its own.
For systems without those groups, workers also run at nice 10 when they outnumber the processors. The price shows on a machine that is busy with
other sessions, where all the workers together get one session's share. That was first blamed on the nice level; without it, the rate was the same.

`coordination.FailoverBenchmark`, 200 worker processes (then at nice 15), 32 cores, a load average of up to 650 including other work:

| figure | value |
| --- | --- |
| Elections in 50 s without a fault | 0 |
| No acknowledgement after SIGKILL | 1,697 and 2,035 ms |
| No acknowledgement after SIGSTOP | 1,807 and 1,482 ms |
| Peak resident size of a worker | mean 200 MiB, largest 214 MiB |
| Peak resident size of a coordinator | largest 727 MiB |
| `cluster up` | 90 s |
| Results a second | 45: the workers were starved and still compiling, so this run loaded the CPUs but not the log |

Two more runs, with 8 and 6 workers at about 420 results a second and a load average of 70 to 130, had 16 failovers. Fifteen took 1.1 to 2.1 s.
One, after SIGSTOP, took 4.1 s; its logs were not kept, and it did not recur. A split vote is the likely cause, since each round waits a full
timeout for the paused peer.

## Heap sizes

A fixed limit that keeps a worker under 512 MiB would refuse large meshes on a machine with memory to spare. So the limit is the worker's
share of the machine, and the heap starts small: the serial collector, a 64 MiB young generation for each slot, and an old generation that
grows only with live data. Coordinators use G1 with a 50 ms pause goal, since a pause near 600 ms starts an election. Both compilers stay on.

playback.yaml at k=3, one run each, on the busy machine. CPU seconds are summed over the workers:

| workers | variant | largest resident size | CPU: tasks / collector / compilers |
| --- | --- | --- | --- |
| 16 processes | 48 MiB young, 48 MiB old at first | 464 MiB | 191 / 86 / 333 |
| 16 processes | the same, growing only below 20% free | 412 MiB | 158 / 91 / 267 |
| 16 processes | **64 MiB young, 192 MiB old at first, 20%** | 455 MiB | 164 / 54 / 290 |
| 1 process, 16 slots | serial collector, which stops every slot | 2,432 MiB | 118 / 52 / 9 (C2) |
| 1 process, 16 slots | **parallel collector** | 3,019 MiB | 150 / 70 on 16 threads / 11 (C2) |

Coordinators stayed under 630 MiB. Compiling the same code in every process costs more than the tasks, so on the emulator one process with
many slots is the cheaper way to use a machine.

An idle worker, measured 9 s after its start, two runs each:

| variant | CPU seconds | resident | private |
| --- | --- | --- | --- |
| No class archive | 3.4; 4.0 | 159; 174 MiB | 134; 150 MiB |
| A class archive recorded from a worker | 2.3; 2.1 | 134; 134 MiB | 110; 111 MiB |

Recording that archive needs a running cluster, which the first `cluster up` does not have. Nodes get the launcher's archive instead, which
holds the command line, the emulator and the solver, but not gRPC. Its own gain was not measured.
