# Faults on messages, not on packets

## The problem

Four false passes of 0.2.0 had one cause: the proxy took a packet for a message.

| case | what happened |
| --- | --- |
| A MongoDB client writes the header and the body of a command separately. | The name was read from the first packet, so every command was `db.0.tcp`, and only the first got faults: PASS. With a pause of 3 ms: flaky. |
| A reader resumes server-sent events at a wrong cursor after the fourth event. | `crash-during` cut only after the first packet: PASS. |
| A client never settles a call whose WebSocket closes. | After the upgrade, bytes passed without faults: PASS with a warning. |
| A booking arrives after its cancellation. | No kind delayed a request: PASS. |

## The design

`MessageFramer` reads a header and skips a payload. Its subclasses know RESP, memcached, MongoDB, PostgreSQL, MySQL, WebSocket, gRPC, server-sent
events and JSON lines. The options below were decided by reasoning, and only the chosen ones were built and measured.

**Deciding about a command.** Holding bytes back until the name is known needs a timer for unknown protocols, and so brings the timing back. Instead the
start of a message is forwarded at once, and the decision comes before its last byte: a server cannot act on half a command. The price is a command of an
unknown protocol that is shorter than MongoDB's header. It is recognized only by its reply, so the service is then marked as unknown for all copies.
Netty has decoders for RESP and WebSocket, but they buffer whole messages and give no offsets, and the proxy must forward the original bytes.

**Pipelines.** 0.2.0 counted commands that were sent together as one, which is a statement about packets. Now each is an attempt. Replies are
not framed, so a dropped reply can take earlier replies of its pipeline with it, as a lost packet does.

**A new kind for cuts.** A parameter on `crash-during` would have changed what stored `--fault-kinds` lists mean. `crash-mid-response` is a kind of its own, with
one point for a plain body and at most eight for a stream. That is six default points for an HTTP attempt in place of five. The number of messages reaches the
search in the `group` of the handler's span, so the evidence format is unchanged.

**WebSocket.** Pairing a message with its reply depends on timing as soon as a server pushes. So each direction is numbered by itself, and offers only its own
faults. With `protocol: tcp`, the corrected twin had been flaky, probably because the run after a crash began before the client's reconnection 200 ms later. A
run now waits for the connections that callers had opened between requests.

**When a delayed request arrives.** At the caller's timeout it would race with the compensation, and mostly win. After the run has gone quiet it always loses, which is
the order that breaks sagas. The caller has closed its connection by then, and a server may close an idle one, so the request gets a new connection.

**Secrets.** Masking in each writer of a report would miss the next writer. Values are masked where text from a service enters ldfi: in
`VaryingText.maskText`, which every name and body already passed, and in the excerpt of a log.

## Results

Whole campaigns with the default window of 35 s, several at once on a shared machine of 32 cores, so the times are rough.

| case | 0.2.0 | now | seconds |
| --- | --- | --- | --- |
| Split MongoDB command, never, always or randomly split | found, PASS, flaky | found in each form | 10 to 20 |
| Cursor of server-sent events, k=2 | PASS | `crash-mid-response:...#4`; the twin passes | 70 to 90 |
| WebSocket, k=2 | PASS | three single faults; the twin passes | 65 to 175 |
| Late booking, k=1 with `delay-request` | PASS | found; the twin passes | 55 to 70 |

The effect of each change alone was not measured, except that each of these cases needs only its own fault.

## Wrong guesses

- Workers without a port: "no `$PORT` in the command" seemed to identify them. The project's own example starts nginx from a script that reads `PORT`. Such a
  process now gets 5 s to open its port, and `ready: started` or `ready: port` removes the guess.
- Counting only the connections that open between runs seemed enough. Under a load average of 160, the WebSocket twin was flaky once in ten campaigns. The
  likely cause, which was not confirmed, is a socket that opened during a new copy's first run. Now a handshake without a run's context counts whenever it comes, and
  all copies share the count.
- The cut seemed harmless to corrected systems. Python's `IncompleteRead` is no `OSError`, so a caller that handles every connection error fails under it.
