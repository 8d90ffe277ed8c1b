# A second worker took a cache file for a part of the build

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** a service wrote a cache file once, in the first worker's baseline. Four workers passed the system, and one found two failing sets.
- **Cause:** each process compared the files with a scan at its own first start.
- **Fix:** a process scans after its first run and after each lease, and logs the written paths. It also logs that every start must hide them.
- **Test:** `ProcessChangeIT.aFileThatAnotherProcessHasWrittenHidesNoDefect`.
- **Cost:** one scan of at most 20,000 entries for each lease, unless all services are `stateless`.
- **Open:** a process that is killed between a write and the next scan logs nothing.
