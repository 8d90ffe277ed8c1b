# `cluster recover` ignored the only log, on a replaced coordinator

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** all voters had lost their disks. `recover` said that no coordinator has a log, and started an empty one.
- **Cause:** the source was chosen among the voters.
- **Fix:** if no voter has a log, the first one copies that of a replaced coordinator, which reads it from its disk, and starts the epoch from it. Making that node a
  voter again would have needed a change of the voters without a leader.
- **Test:** `StandbyIT.aRecoveryContinuesFromAReplacedCoordinatorIfNoVoterHasALog`, and `RepairSimulationTest`.
