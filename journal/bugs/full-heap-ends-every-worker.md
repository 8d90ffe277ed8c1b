# A solver job that filled the heap ended each worker process

- **Found by:** an independent model tester.
- **How it showed:** two workers with heaps of 64 MiB exited, and no campaign got a verdict.
- **Cause:** the `OutOfMemoryError` can strike any thread, and one on the event loop ended the process.
- **Fix:** that of [wide-mesh-exhausts-worker-heaps.md](wide-mesh-exhausts-worker-heaps.md) makes it rarer. If it still happens,
  `WorkerNode` closes its worker and starts a new one.
- **Test:** `WorkerNodeTest`.
- **Cost:** that worker's tasks run again.
- **What failed:** the first handler allocated while the heap was still full, and a worker exited in one run of three.
