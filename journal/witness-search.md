# Witnesses without probes

## The problem

No architecture had completed without probes. The bounds searched for witnesses rule by rule, at 100 to 180 million units of work in each round
at k=2, and raced the perturbation analysis. Commit 03cfce58 is the last release with that analysis and the race.

Times are on a simulated clock: `CampaignBenchmark --injection-only` on seed 1 with 200 workers, changed so that each run takes its price, and each
generation of jobs 0.6 times its CPU time on a loaded machine, divided among 32 cores. Each figure is one run, and none was timed through `ldfi run`.

## The design

1. A round plans witnesses from the bounds' paths. That needs no search, and finds most.
2. The bounds search for the others while a question costs under 40 million units. playback.yaml needs 6 to 20 million, against 21 million for one
   enumeration by families, and the bounds serve all sizes at once.
3. Otherwise the family search lists each size, for the hypotheses that the bounds allow and that have no witness yet, in groups of 64.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Hand over to families by work | first-night-monolith, k=2 | unfinished after 120 s on 5 cores | 684 s in 10 rounds |
| List all sizes in one round, and do not wait for stragglers (not measured apart) | the same | 684 s | 511 s in 8 rounds |
| Groups of hypotheses | the same, one listing of size 2 | 289 million units | about 65 million |
| Choose the class by the true attribute tests first | istio-layered: plain hypotheses that the planner missed in round 6 | 176 | 0 |
| Leave out the runs that reach a witnessed hypothesis | grpc-scatter, one listing of size 2 | unfinished after 880 million | 97 million |
| Wait 3 s for stragglers, not 9 s | playback.yaml: whole campaign, and first finding | 251 s, 122 s | 241 s, 115 s |
| No guesses before the digests | playback.yaml after a change to five services: results, and experiments | 77 MB, 508 | 6.5 MB, 289 (2.2 MB with one request in the first round) |

Group sizes of 6, 16 and 48 gave estimates of 850, 610 and 360 million units for size 3 of first-night-monolith, from samples of 6, 4 and 1 groups.

| mesh, k=2 | s | rounds | note |
| --- | --- | --- | --- |
| grpc-scatter | 300 | 7 | |
| hystrix-cached | 307 | 6 | |
| first-night-monolith | 511 | 8 | Before the groups and the choice of classes. |
| first-night-saga | 589 | 9 | About 700 confirmations take the workers of three rounds. |
| first-night-dubbo | 860 | 11 | Some failing sets take 242 s. One must run to be observed and again to be confirmed, so 528 s is a lower limit. |
| istio-layered | not ended | | In its seventh round at 356 s, with about 20 witnesses within k in that round. The early enumeration beside it had cost 940 million units. |
| finagle-hydration | not ended | | One listing of size 2 costs 1,000 million units. |
| first-night-regional | not ended | | Its wide joins have 7,600 witnesses within k, of which a round shows about 500 from the fifth on. 400 were left at 450 s, so it misses 10 minutes. |

## What failed, and wrong guesses

- **That leaving out the hypotheses that the bounds rule out would be the gain.** Alone it gained nothing: 60 million units against 34 million, on
  different lineages. The costly hypotheses need a crash that an earlier call would already have met. The bounds allow those, and a pool must be
  divided down to that crash. With 400 of them in one goal, the search visited every pair of crashes.
- **Dropping the runs that reach a hypothesis outside the goal is unsound,** twice. The bounds follow a run only to its earliest hypothesis, and one
  crash often reaches hypotheses of two groups, so both searches would drop it. Such a run is now kept without the goal's bit.
- **Letting that hypothesis never end,** as in a derivation, would give every caller a timeout at no cost. It now ends the enclosing spans at once. This was
  reasoned and not measured.
- **Keeping witnessed hypotheses in the same way.** What follows them seemed to reach the goal, for each superset of the witness, one set at a time.
- **That the planner's misses were behind counters.** Most were two drops of one call. The bounds assume that an irrelevant attribute test is false, and
  25 of those outvoted the one true test that the path needed.
- Deferring the searches while many witnesses are planned counted those beyond k. first-night-regional has 3,000 of them in every round.

## The audit

An independent tester wrote 32 targets that break a promise or a digest. With `--audit 100`, a uniform sample gave a PASS to 3 of the first 23. Choosing 50
sets by the unobserved histories in their derivations caught those, and 7 of 9 new ones. The last two needed more samples and packs. They were fixed with
the targets in hand. The tester's next run caught 31 of 32: a set that had joined a pack was no longer a candidate, although the pack hid one of its states. That
fix too was made with the target in hand.

## Not done

- k=3 without probes was not run to its end on any architecture.
- playback.yaml with flat attempts and no promise was stopped in its eighth round, with 26 planned witnesses within k. A listing of size 3 costs 1,200 million units there.
- [Deferred families](deferred-families.md) has the later changes to the listings.
