# The expected failures and known issues of 0.5.0, by class

The goal: no expected failure of lost data, a false pass, a false finding, a wrongly green build or a leak, unless no mechanism can remove it. The verdict must
then print that limit. The labels are model-labelled.

## Removed

| issue of 0.5.0 | class | mechanism | test |
| --- | --- | --- | --- |
| A call without trace context waits for a proxied check. | false pass | The gap `call-during-check` | `HttpRepeatsIT.anUntracedCallThatWaitsForACheckThroughAProxyIsAGap`, and three checks with calls of their own |
| Only the check shows a rare failure after a mark-down. | false pass | Each repeated request is checked once the faults have ended. | `RARE_CORRUPTION_AFTER_HEALTH_CHECKS` of the simulation |
| A fault drops the error reply to a quiet memcached write. | false pass | The gap `unattributed-reply`, once any such write has failed | `PipelineFaultsTest` |
| A cursor has no digit. | false finding | A changed value is a cursor [until the poll returns to its first value](bugs/cursor-without-digit.md). | `StandingCallsTest` |
| A 404 of every run is the cause, in evidence without structure. | wrong cause | Open. Following only a server error beside a faulted call was undone: it lost the true cause where a retry gets a 404 (`FailedResponsesIT`). | `AcceptanceScopeTest` |
| The digest of a short token confirms a guess. | leak | It is constant, unless one handler succeeds with several values. | `CredentialDigestsTest`, `CallNamesIT` |
| A subscriber without a proxy has no name. | flaky | One lookup over all processes | `SubscribersTest` |

## No mechanism removes these, and the verdict prints them

| issue | expected failures | printed as |
| --- | --- | --- |
| State in servers, containers and unseen files | none | `server-state`, `outside-files`, `required-files` |
| Two campaigns on one database | `SharedStateIT` | `server-state`, `machine-turns` |
| Messages that equal background traffic | two of `ProxyKnownIssuesTest` | `background-messages` |
| A push that directly follows an opaque reply | `ProxyKnownIssuesTest` | `opaque-messages` |
| What an accepted failure masks | two of `CombinedFailuresIT` | The warning of each report with an accepted finding |
| An acceptance covers a key that an attribute selects, or that has no colon. | none | The same. `cart:items` and `price:items` have the form of `alice:cart` and `bob:cart`, and a new sample must stay green. |
| Rare failures and calls | two of `SampledCallsIT` | `rare-failures`, `rare-late-failures`, and the new `rare-failures-after-mark-down` where requests cannot be repeated |
| Progress or a defect | `LaterRequestsIT`, `PassEvidenceIT` | `state-changes` |
| Only one worker can confirm. | `CampaignKnownIssuesTest` | `single-worker` |
| Old files without checksums | three of `ReportKnownIssuesTest`, `ClusterKnownIssuesIT` | `no-checksum`; a backup has no verdict |
| The audit is a sample. | none | The verdict's count of audit runs |

## These cost only time or a verdict

Three of `TimeLimitTest`, two of `RestoreGuardsIT`, two of `ProxyKnownIssuesTest` (a stale context, a short id), and one each of `BuildWatchTest`, `CallNamesTest`,
`PassEvidenceIT` (a skipped replica), `PausedProcessIT` and `RetainedEvidenceIT`. The elastic `min_workers` and the misspelt counter do not concern real services.

## What stays, although it is not on the list of exceptions

- **Digests that tell calls apart.** Two calls that differ only in a short credential need two names that are equal on every machine. Without a secret, whatever
  computes those names tests a guess. A digest of one bit for each distinction was considered, and would rename all stored racing calls. The verdict names these calls.
- **A cause in structured evidence,** and a server error of every run on real services. Lineage derives causes without the faults, and the checker has no run without
  faults. The sets and the exit code are right, and a pin does not depend on the cause.

## Rejected

- **A gap for every call that only follows faults during a check.** A check that reads through a cache would deny a correct system its pass. So reads are the check's own, which
  `calls-during-check` says.
- **The check between the repeated requests.** It may need the crashed instance, or work that awaits its recovery. It was [built later](bugs/unkeyed-check-of-repeats.md) for the checks that need neither.
- **Repeats with a `reset`.** It may use the crashed instance's proxy, and its calls would count as untraced ones of the run.
