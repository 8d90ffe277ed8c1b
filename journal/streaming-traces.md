# Reading traces as a stream

`init --from` read one file of at most 32 MiB into memory. A collector writes directories of larger, compressed files, and the
spans of one trace are spread over them.

## Design

`TraceParser` holds one OTLP resource, Jaeger trace or Zipkin span at a time. `TraceGrouper` buffers 50,000 spans, appends them to a
temporary file in 509 partitions by trace id, and then groups one partition at a time. The heap therefore grows with 1/509 of
the input, and with the largest trace.

Two options were rejected without a measurement:

- Closing a trace after a window of spans needs no disk, but splits the traces of a directory with one file for each host.
- Protobuf's JSON parser for OTLP needed each resource serialized and parsed a second time. The reader now takes its few fields from
  the JSON tree. It no longer validates the fields that it does not use, or the encoding of ids.

## Measurements

One run each of `ldfi init --from`, on 4 cores of a shared machine. The input is synthetic OTLP JSON lines, with 10 spans in a trace
and 3 attributes in a span; a million spans are 395 MB.

| spans | JVM options | time | peak resident memory |
| --- | --- | --- | --- |
| 1,000,000 | the launcher's for `init`: serial collector, first compiler tier | 22.5 s | 702 MiB |
| 1,000,000 | `LDFI_JAVA_OPTIONS=-Xmx400m` | 11.8 s | 450 MiB |
| 10,000,000, in 10 gzip files | `LDFI_JAVA_OPTIONS=-Xmx400m` | 108.9 s | 456 MiB |

The goal of a million spans in 10 s is not met. The reader uses one thread and has not been profiled.

Zipkin's test files `smartthings-mobile-web-install.json` and `messaging-kafka.json` give the same drafts as with 0.4.0.
