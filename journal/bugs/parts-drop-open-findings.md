# Three more ways in which a part lost its findings

Found by an independent model tester of the [single client path](../one-client-path.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `report --baseline`, a part that never started passed on nothing, and the next night passed. | Only `run` and `export` stored the inputs of such a part. | `report` stores them too, and keeps the stored acceptances. | `PartChainTest.reportGivesABaselineToAPartThatNeverStarted` |
| A scope that options define passed over a finding of the baseline's first scope. | It was paired with the last scope alone. | It inherits the open findings of all matching scopes. If the others add any, it has no single result to call a finding `worse` than. | `PartChainTest.scopeOfOptionsInheritsTheOpenFindingsOfEveryScope` |
| A resume that ended by its budget reported no result for a part whose finding the killed run had confirmed. | The driver exported only the parts that it had submitted itself. | Before it ends, it stops and exports the other parts of the log. | `CampaignDriverTest.resumeThatEndsEarlyExportsThePartsOfTheKilledCommand` |

**Left open.** The same tester showed that `run --cluster` gives up after 20 s if there is no leader at its start, whatever its `--max-duration`. Its result is `incomplete`. The plan needs
the cluster's status, and a wrong `--cluster` should not look like a hang. Such a retry also deletes `unfinished-run.json`, so `report` no longer fetches what a killed run has left on the
cluster. [Both were fixed later](outage-at-start-ends-run.md).
