# The lookup of a crashed instance's connections stalled the proxies

- **Found by:** a model that reran the reproductions, and again by an independent model tester.
- **Symptom:** With 15,000 sockets on the machine, mid-run crashes ended as flaky. With 84,000, a healthy instance missed the renewal of its lease and exited.
- **Cause:** Each lookup read both socket tables (200 to 360 ms) and the process table, on the event loop.
- **Fix:** Open connections are looked up before the run. Later lookups run on other threads (`CallerCache`), and only their connection waits (`LookupBarrier`).
  A healthy caller's wait of over 60 ms counts as a stall. With over 5,000 sockets, `ss` does the lookup if it is installed: 22 ms with 60,000 sockets, against 122 ms for the table.
- **Test:** `CrashedCallerTest.lookupOfANewConnectionDelaysNoOtherConnection`, `CallerProcessesTest`.
- **What failed:** Looking up only before the run left each new connection on the event loop. Skipping the read if the crashed process holds no new socket would miss a
  connection that it has already closed. The first asynchronous version also searched for callers that had timed out meanwhile, and built a backlog of 215 lookups.
  The second deadlocked, as an independent model tester found: a callback on the lookup thread read the cache again, which the next run had cleared. It now uses the lookup's own result
  (`CrashedCallerTest.lookupCompletesIfTheNextRunHasClearedItsResultAndQueuedAnother`).
- **Cost and limits:** At a mid-run crash, commands to a database wait until its sessions that opened during the run are looked up; otherwise a failover would race with the
  release of the crashed instance's locks. A connection that is reset during its lookup still blocks the event loop for the rest of it.
