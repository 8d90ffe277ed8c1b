# A blocked `open` outlasted `--max-duration`

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** While another process held a lease on `campaign.json` for 40 s, `run --max-duration 12s` took 40 s, instead of exiting with 4.
- **Cause:** `HungFileWatch` took a thread to be in one call while its CPU time was unchanged. The kernel woke that thread to retry, for about 3.5 ms each second.
- **Fix:** The watch compares the bytes that the thread has allocated, which only Java code changes.
- **Rejected:** One deadline that halts the whole command, whatever it does. An export that takes longer than the reserve would be halted on every resume, and never give its result.
- **Test:** `HungFileWatchTest.openOfALeasedFileIsHung`.
