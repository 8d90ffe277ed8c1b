# One classifier and one repeat policy for real runs

[evidence-for-a-pass.md](evidence-for-a-pass.md) has since changed when repeats run, and what excuses a failure on used processes.

## The problem

In 0.2.0, ten policies decided whether to repeat a run, with the counts 4, 6, 8, 12, 16 and 30. Several could drop a failure that they had seen:

- A failure on a used process looked like a new behaviour. The process restarted, the repeat passed, and nothing recorded the failure. A fallback that
  fails one time in ten passed in three of six campaigns.
- A check that failed late raised the time for which the faults were held. A Redis client sends its command again only after the fault has ended, so the
  next search could not reproduce the failure, and passed.

## The design

`RunClassifier` says whether a run counts. `RepeatPolicy` decides from a design rate of 10% and two error rates, 5% and 1%; the counts 29, 44 and 5 follow
from them. `FailureLog` keeps every failure across restarts of the search, and the last step before a verdict refuses a pass that has an unexplained one.
`RepeatPolicyTest` has each earlier rule as a script.

| question | options | choice |
| --- | --- | --- |
| Can passes outvote a failure that counts? | 44 passes refute it; or never. | Never. The first version refuted it. A service that flushes a batch in every tenth request then passed, since new processes never reach the tenth. |
| When does a restart excuse a failure? | Always; if the history has other faults; if a request without faults fails there too. | The last. It needs one run and no record of histories. |
| When do single faults get their 29 runs? | At once; beside the search; in the window for late work. | In the window, which is idle, or after 30 s in a long search, because a failure starts the search again. At once would add up to 10 s to every campaign. |
| How does a late failure of the check become a finding? | Hold the faults longer; or repeat the check after they end. | The second: it is the sequence in which the failure was seen. |
| When does a dropped call end that its caller never closes? | At the caller's response; after a grace of 1 s; after one full wait for each call. | One full wait. The others take a background call with a long timeout for abandoned, and would have to start the search again. |
| May a campaign resume without `build_id`? | By checksums of more files; by repeating one run of each behaviour; no. | No. Both others guess where the code is, or what a change affects. |

The three watches for late work became one, whose tasks hold a copy each and run side by side. In 0.2.0 they followed one another, and a Redis client with
four points took 464 s.

## Time

Three alternating runs on an idle machine with 32 cores, with the 17 small systems side by side at two faults, before every combination got a restart:

| | 0.2.0 | now |
| --- | --- | --- |
| The median system | 44 to 45 s | 46 to 47 s, with one more kind of fault and the repeats of single faults |
| The corrected Redis client | not run | 84 to 85 s |
| One call without a timeout, on fixed ports, at one fault | not run | 97 to 98 s, of which 90 s are three requests that hang |

## Large systems

playback.yaml as 180 HTTP services has 606 instances, and a run makes 2,300 calls in 6.5 s. One copy held 3,790 descriptors after its runs without faults,
so eight exceeded a limit of 20,000. Locks for blocks of eight ports save 1,060 of them. Exploratory runs share a copy although they crash instances: the
proxy resets their calls and gives them no number, so their names equal those of an exclusive run.

## Wrong guesses

- **The proxy was taken to be the cost of a large run.** It had 3% of the samples of a profile. The rest compared the runs of the baseline again for each
  instance, about 3 s in each run.
- **A failed check was taken as verified for all sets with faults in the same services.** A connection that an earlier set had broken leaked in a later,
  harmless one, which became a failure. Each set now needs its own restart.
- **A behaviour of one instance was taken to be all that a check depends on.** Two services that each write a late refund, or that each answer 200 with a
  cold cache, passed alone and were never checked together on new processes. Each combination now runs on new processes, and is followed by the check.
- **Testing the first flaky set alone was taken to be safe.** A rare failure also passes alone, and was then blamed on the other copies. Deleting the test
  made copies that share a file flaky. It now runs only if requests without faults have failed too.
- **The watches of outdated answers were kept in `replay`.** It watched its first, passing answer again after each failure, and never ended.
- **Two classes took constants from each other.** One read 0 during initialization, and sets were flaky after two void runs.
