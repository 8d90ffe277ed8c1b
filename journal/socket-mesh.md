# The mesh over sockets

## Problem

Instances must run in other processes, with every message on a real socket, and still give the emulator's evidence.

## Design

Hosts that send to each other directly would need a distributed protocol for virtual time, and a counter test needs every earlier
increment of every host. So one network layer, in the worker, relays everything. Latency is at least 1 ms and shared state is
visible only strictly later, so all hosts run one virtual time concurrently. The lookahead is 1 ms, so the floor is one round
trip for each time at which something happens: 590 for a fault-free run of playback.yaml.

The transport is a blocking TLS socket with delimited protobuf messages. A gRPC stream was not built: it adds thread handoffs to each of
those sequential round trips, and the protocol needs none of its features. Spans travel in the evidence JSON, so that a new span
kind needs no second codec.

## Measurements

`benchmarks/run SocketMeshBenchmark examples/playback.yaml` at 0936d02: 8 hosts, 8 threads, 1,000 random fault sets of every kind,
all with equal evidence. The machine's load average was about 60 on 32 cores, which hurts round trips most.

| run | sockets, experiments/hour | emulator, experiments/hour |
| --- | --- | --- |
| 1 | 100,294 | 5,352,055 |
| 2 | 112,375 | 7,504,057 |
| 3 | 117,210 | 4,123,545 |

That is about 250 ms an experiment, or 0.4 ms for each virtual time, and 5 times the rate of the user's whole fleet. It is not on
the main job's path, so it was not tuned further.

## Wrong guesses

- I expected the timeouts of answered attempts to cause most round trips. Cancelling them alone cuts the times from 634 to 590,
  only 7%, because most coincide with other work.
- Span ids first came in order of creation, which depends on the placement of instances. Both modes now number spans in preorder,
  so the test is plain equality.
- A failed connection was at first returned to the scheduler as an infrastructure failure. Killing two of eight hosts then failed
  all of a worker's slots at once, and the embedded campaign stopped as stalled. The target now reconnects and repeats the run, and
  reports the failure only if no host answers or three attempts fail.
