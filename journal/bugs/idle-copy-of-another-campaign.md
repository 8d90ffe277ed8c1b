# The idle services of another campaign ran during a turn (open between machines)

- **Found by** a model that read the code.
- **How it showed.** In a test, the processes of one embedded campaign were alive during the runs of another, where they can [hide a defect](idle-copy-hides-defect.md).
- **Cause.** Only the workers of a cluster stopped their services after a turn.
- **Fix.** An embedded campaign keeps its turn while idle. When another process waits, it stops its services and ends the turn. Stopping after every turn would restart `stateless` systems.
- **Test.** `SharedStateIT.anIdleCampaignStopsItsServicesForTheTurnOfAnother`.
- **Cost.** A start for each change of turn.
- **Open.** The lock is a file of one machine, and the leader knows only one campaign's workers. It cannot tell that two campaigns share a database, or stop the services of a paused
  worker on another machine. `SharedStateIT.campaignsOnDifferentMachinesTakeTurns` is the expected failure.
