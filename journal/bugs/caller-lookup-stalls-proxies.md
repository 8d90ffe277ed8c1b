# The lookup of a crashed instance's connections stalled the proxies

- **Found by:** a model that reran the reproductions.
- **Symptom:** On a machine with 15,000 sockets, mid-run crashes ended as flaky: "ldfi's own client or proxy stalled". A crash that came after its caller's timeout could even pass.
- **Cause:** Each lookup read both socket tables (200 ms) and the process table, on the event loop.
- **Fix:** The callers' connections close before any lookup. Open connections are looked up before the run, and their sockets are cached. A read ends at the connection's row, and descendants come from the kernel's lists of children.
- **Test:** `CrashedCallerTest.firstLookupOfAnOpenSessionDoesNotStallTheProxies` and `callersSeeACrashBeforeItsSessionsAreLookedUp`.
- **Cost and limits:** A connection that opens during the run is still looked up on the event loop (`ProxyKnownIssuesTest`).
  Skipping the read if the crashed process holds no new socket would miss a connection that it has already closed.
