# Limits of confirming a failure elsewhere

The project's own records listed these as possible false findings. Four ways in which a broken worker confirmed its own failure were bugs, and are
fixed: see `one-machine-confirms-own-exit`, `one-worker-confirms-own-exit`, `warm-start-bypasses-second-worker` and
`killed-target-lets-broken-worker-decide`. The rest:

- A breakage that the control run misses gives no finding while another member can run the target, because that member's run disagrees
  (`ConfirmationTest.aFailureThatOnlyOneWorkerShowsIsNeverAFinding`).
- If no other member can run the target, no second copy exists to compare with. Refusing the finding would hide every defect on a cluster of one worker.
  Waiting for a second member would let one stale machine of two block every verdict. The coordinators get the same kinds of report for a broken worker
  (`CampaignKnownIssuesTest`) as for a real defect (`ConfirmationTest.aWorkerConfirmsItsOwnFailuresIfNoOtherCanRunTheTarget`), so no rule passes both.
- Machines with one host name are told apart on Linux; see `machines-share-a-host-name`.
- A run without faults after the failure does not tell the two apart either: that is the control run, which every failure already has. It shows each breakage
  that it reaches, also on the only worker; see `control-run-in-older-instance` for one case in which it did not.
