# Workers on different machines did not take turns

- **Found by** a model that read the code.
- **How it showed.** One machine's `reset` could clear a shared database during another machine's run.
- **Cause.** The lock is a file of one machine.
- **Fix.** If only one copy may run, the leader leases the experiments of that campaign to one machine at a time. ldfi cannot see whether a command reaches a shared server, so that is the default.
- **Test.** `SharedDiscoveriesIT.machinesTakeTurnsOnServicesThatMayShareState`.
- **Cost.** Such a campaign gains nothing from further machines, unless its file sets `copies: 1`. The same holds [between campaigns](idle-copy-of-another-campaign.md) on one target.
