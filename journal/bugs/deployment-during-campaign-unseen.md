# A deployment during a campaign on a cluster went unseen

Found by an independent model tester.

**How it showed.** Restarted processes of the corrected v2 gave the defective v1 a PASS, although the services had a `build_id`.

**Cause.** The id was read again only for runs without faults, and no file was checked beside an id.

**Fix.** The id is read after each start and each answer, in [one check of the build](../one-build.md).

**Test.** `DeploymentIT.aBuildIdThatChangesAfterTheRunsWithoutFaultsPreventsTheVerdict`, on the worker and state machine that both modes
share.

**Cost.** One run of the `build_id` command for each start and each experiment.
