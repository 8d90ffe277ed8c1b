# Late work that looked like the calls of the check got no faults

- **Found by** a model's review of the records, which listed it only as a limit of the verdict.
- **How it showed.** A check read Redis through its proxy and took 1 s. A command that came 0.7 s after each response was no attempt. Neither was an untraced call that equalled the check's own.
- **Cause.** Only the names of the HTTP calls during each execution of the check were compared, and TCP commands were not compared at all.
- **Fix.** Each execution records how many calls of each name, and how many commands, arrived. If the counts of one run differ, the window is repeated with the check at its end, as it already was for a new name.
- **Rejected.** That second window for every set: it costs 35 s each. Only that window: it misses a violation that later vanishes.
- **Tests.** `ProxiedCheckIT.aLateCommandDuringTheCheckIsAnAttempt`, `HiddenFailureSimulationTest.aLateCallThatEqualsTheCallOfTheCheckIsFound`.
- **Cost.** One more window for each watch, if the traffic of the check varies by itself.
- **What remains.** A call that the check itself triggers in each execution has exactly the record of the check's own.

## One poll made the check count as proxied

A rare poll during the very first check made ldfi conclude that the check uses a TCP proxy, which also turned off the test of hung connections to databases. The commands must now come in a second execution too
(`ProxiedCheckIT.oneCommandDoesNotShowThatTheCheckUsesAProxy`).
