# A worker that was left out closed a coverage gap

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** `no-bug` for a build with a misspelt counter, because one worker had the earlier build.
- **Cause:** a command's discoveries named no version. Those of other builds were also logged, so they took the keys of equal ones, and their limits and failures entered the result.
- **Fix:** every discovery names its version, and the log omits those of another build.
- **Test:** `BuildCheckTest.theDiscoveriesOfAWorkerThatIsLeftOutChangeNothing` and `CounterNameCheckTest`.
