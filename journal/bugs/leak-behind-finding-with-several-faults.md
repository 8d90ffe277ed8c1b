# An accepted finding with several faults hid a leak

- **Found by** a model's reading of the fix for single faults, and reproduced in the simulation.
- **How it showed.** A failed fallback leaked a connection. The finding named only the status 500, so accepting it covered the outage after five such requests.
- **Cause.** Only a failing single fault got a burst. The faults of a larger set had each had theirs, but those never reach a failed fallback.
- **Fix.** Every failing set gets that burst.
- **Test.** `HiddenFailureSimulationTest.aLeakUnderSeveralFaultsOfAFailingSetIsPartOfItsReason`.
- **Cost.** Up to 28 requests or one window for each failing set, and the time until a breaker that they open has closed.
