# The idle services of another campaign ran during a turn (partly open)

- **Found by** a model that read the code.
- **How it showed.** In a test, the processes of one embedded campaign were alive during the runs of another, where they can [hide a defect](idle-copy-hides-defect.md).
- **Cause.** Only the workers of a cluster stopped their services after a turn.
- **Fix.** An embedded campaign keeps its turn while idle. When another process waits, it stops its services and ends the turn. Stopping after every turn would restart `stateless` systems.
- **Test.** `SharedStateIT.anIdleCampaignStopsItsServicesForTheTurnOfAnother`.
- **Cost.** A start for each change of turn.
- **On a cluster.** The leader gave turns to the machines within each campaign. It now does so for all campaigns on one registered target
  (`MachineTurnsTest.campaignsOnOneTargetWithSharedStateNeverRunOnTwoMachinesAtOnce`).
- **Open.** Embedded campaigns on different machines have no channel between them, and nothing shows that two directories or registrations name one database. One turn for
  all targets with a `reset` command would make unrelated systems wait for each other, so it was not built. The leader also cannot stop the services of a paused
  worker on another machine. `SharedStateIT.campaignsOnDifferentMachinesTakeTurns` is the expected failure.
