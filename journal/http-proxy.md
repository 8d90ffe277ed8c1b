# The HTTP proxy

## The problem

The search needs runs that repeat and attempts with stable names. Real services have connection pools, real timeouts, cold
starts and shared state, and must stay unchanged.

## The library

Netty's HTTP codec, with one upstream connection for each caller connection. Vert.x was inspected and not built on: its core
alone depends on 12 Netty modules (HTTP/2, HTTP/3, QUIC, DNS) and on Jackson 2. The proxy needs three things that a
ready-made reverse proxy works against: a TCP reset, a connection that stays silent, and reading a response that nobody waits for.

`benchmarks/run ProxyBenchmark`, 2,000 sequential requests on loopback, 32 cores at a load average of 50 to 90:

| median, ms | cold JVM | second | third | fourth |
| --- | --- | --- | --- | --- |
| kept-alive, direct | 0.023 | 0.015 | 0.017 | 0.017 |
| kept-alive, outside a run | 0.089 | 0.050 | 0.044 | 0.044 |
| new connection, direct | 0.115 | 0.079 | 0.084 | 0.093 |
| new connection, attempt of a run | 0.596 | 0.324 | 0.382 | 0.310 |

The 99th percentile of an attempt was 2.5 to 12 ms under that load. A 1 GiB response passed at 720 to 1,100 MiB/s, against
1,900 to 2,500 directly.

## Finding an attempt's parent

The parent id of `traceparent` is replaced by every instrumented service, so it cannot link two proxies. A new trace id for each
attempt could, but would cut the user's traces apart. A `tracestate` member survives. The first design changed only
`tracestate`; the W3C text forbids that unless the parent id changes too. Writing the attempt's id to both also covers services
that copy only `traceparent`. The cost is a parent span that the user's trace viewer never receives.

## A crash is a reset

Closing the listening socket would give a true refusal. It would also hit every other run and all outside traffic, and the
refused attempt would leave no span, so nothing would show that the fault fired. The proxy reads the head and resets. The docs
state what that misses.

## Runs that are discarded

Every experiment runs twice, and any difference is nondeterminism. Taking a majority of three was rejected: it would turn a
failure that was seen into a pass. A run is discarded only when the evidence itself shows something other than its faults:

1. **A timeout with no drop in it.** That is an uninjected delay: a cold JVM or a busy machine. It is logged and repeated at most
   three times, so a call that always times out still counts.
2. **An untraced call, or a dead process, while runs share the system.** Nothing says whose it was, so the run is repeated,
   in the end alone.

Sending every disturbed run to run alone made size 1 of the example nearly serial. Now only the run with the most recent failed
attempt goes alone at once, and the others retry together, up to three times. The guess orders work and decides nothing.
`--max-faults 1`, old and new side by side, three times: 38, 37 and 38 s before; 36, 32 and 28 s after. That is less than
expected. The likely reason, not measured, is that each exclusive run first waits for the longest shared one (3.5 s).

## Free ports

The first version took each port from `bind(0)`, closed it and passed the number to the service. Of 80 replays, four at a time
on a busy machine, one failed with "address already in use", and one **passed** although its fault set fails. The second left no
log. The likely cause is the same race: another copy's service got the gateway's port and answered 200. Ports now come from below
the ephemeral range, with a UDP socket as a lock, and a port that already accepts connections before its `start` is an error.

## Other decisions

- **An attempt closes its connection.** Clients and nginx silently repeat a request that fails on a reused connection, so
  the number of attempts would depend on the pool that earlier runs left.
- **`Upgrade: h2c` is removed.** The JDK's client sends it by default. If the server agreed, later calls on that connection
  would be invisible, and a verdict would not cover them.
- **Bodies are not in names by default**, because timestamps in them would make every name unstable. Concurrent calls that differ
  only in the body are detected, and withhold the verdict until `name_by_body` is set.
- **All times are 0.** An optional field for real times would have had to be left out of the digest and every comparison.

## Where Netty is not transparent

Reading the codec's source (4.2.21) showed five cases in which the proxy changed what its peers saw. Each has a test that fails without its fix.

| case | what happened |
| --- | --- |
| Unescaped UTF-8 in the request target | The decoder reads ISO 8859-1 and the encoder writes UTF-8, so each such byte became two. |
| A reset inside a body without a length | The decoder ends that body at any close, so the caller got a clean end and a failure was hidden. |
| A bare line feed, a repeated `Content-Length`, or one beside `Transfer-Encoding` | The default decoder refuses all three, so a service that works without the proxy failed behind it. |

Hop-by-hop headers are passed on, because each caller's connection has its own to the instance. A half-closed caller cannot be told from one
that has timed out, and counts as the latter.
