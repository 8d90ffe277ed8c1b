# Fewer rounds on a target that only injects faults

## The problem

Without probes, the architectures took 6 to 11 rounds for two faults, and two did not end. `benchmarks/run RoundBenchmark MESH -k 2` shows why. It runs 200
workers on a simulated clock: an experiment takes its full price, and a solver job half of its CPU time on a loaded machine (`--job-time-factor 0.5`). Messages
are free and all workers share warm caches, so a cluster is slower: release 0.5.0 took 243 s for playback.yaml on this clock, and 280 s on a cluster.
The architectures are seed 1. **Each figure is one run**, and two runs of one build differ by a round.

Each open hypothesis was labelled as new, missed by its pack, or left out for lack of room, and as a rule or a route. There were four causes.

1. **Routes came one a round.** On each call path, the second attempt took a round, the third another, and the fallback a third, although another path had
   shown all their names. Of first-night-dubbo's 1,360 hypotheses in round 5, 726 were new routes.
2. **The prediction stopped at a missing route.** Such a span never ended, so its callers timed out and retried, and the packer rejected most witnesses.
   first-night-regional left out 7,326 of 10,717 hypotheses in round 3. They are routes below its failover, and not wide joins as witness-search.md says.
3. **Confirmations took the workers of the next wave.** They had the highest priority, and started as the wave's first runs ended. With 162 of them, a round of
   first-night-monolith took 105 s.
4. **The last proofs ran one after another:** 21 s after the last experiment on a cluster.

## The lower limit

| mesh | limit | why |
| --- | --- | --- |
| playback.yaml | 183 s | Five dependent runs; rounds-without-probes.md. |
| first-night-monolith | about 215 s | Five runs of at least 43 s, if its depth is five too. That was not shown. |
| first-night-saga | about 330 s | Its 740 confirmations, 110 audits and about 800 packs are 8 waves of 40 s. Fewer packs might do. |
| first-night-dubbo | 528 s | witness-search.md |

## What each change gained

The cells are the planned witnesses of rounds 2, 3, and so on, with the searches switched off. Each row includes those above it.

| change | first-night-dubbo | playback.yaml, k=3 |
| --- | --- | --- |
| 0.5.0, with its searches | 654, 2,162, 1,884, 1,340, 450, 140, 23 | 879, about 2,300, 1,125, 295, 20 |
| A prediction borrows unseen attempts from other call paths. A pack drops them while that starts another. Witnesses move between the runs of a handler, and a pack chooses its class. Not measured apart. | 657, 2,594, 1,230, 325, 35, 2 | 879, 2,281, 1,102, 233, 26 |
| Also drop a borrowed attempt whose timeout nobody has seen, and unseen retries with long timeouts | 657, 2,663, 1,130, 199, 17, 1 | 879, 2,281, 954, 187, 11 |
| Move a witness only once the packs are full, and drop unseen retries only up to attempt k | 657, 2,659, 932, 157, 20, 0 | 879, 2,257, 771, 135, 7 |
| Predict that a retry which succeeds ends its call | 673, 2,704, 808, 141, 13, 1 | 882, 2,259, 587, 177, 4 |

On the third of these builds, first-night-regional had 689, 10,476, 7,119, 2,487, 791, 340 and 95, of which 33 and 0 were within k in the last two rounds.

The other changes act on whole campaigns.

| change | case | before | after |
| --- | --- | --- | --- |
| Confirmations start only on the workers that a wave leaves free | first-night-dubbo: start of round 5 | 302 s | 211 s |
| | first-night-saga: end of round 3 | 220 s | 141 s |
| The last proof and the enumerations start together, and an enumeration of the same lineage is not repeated | playback.yaml: from the last run to the verdict | 3.4 s | Not shown. This clock lacks the cold JVMs that made it 21 s. |
| The likely findings of the next size are confirmed early | | | Not measured apart |
| A job may exceed its share of the wave | first-night-monolith: hypotheses left out in round 5, with 100 workers idle | 20 of 129 | Not counted again |
| Without digests, a warm start runs its last guesses beside the first plan | playback.yaml, against a cold start of 240 s, 6 rounds and 6.7 MB | 77 MB or more | 230 s, 5 rounds, 6.8 MB |

| mesh | 0.5.0, from witness-search.md | now | after a change to five services, with digests |
| --- | --- | --- | --- |
| playback.yaml, k=3 | 243 s, 6 rounds | 234 to 240 s, 6 rounds | 119 s, 3 rounds |
| hystrix-cached | 307 s, 6 rounds | 288 s, 6 rounds | 173 s, 3 rounds |
| first-night-monolith | 511 s, 8 rounds | 486 s, 6 rounds, before the last changes | 256 s, 3 rounds |
| first-night-saga | 589 s, 9 rounds | 463 s, 8 rounds | 311 s, 4 rounds |
| first-night-dubbo | 860 s, 11 rounds | 619 s, 7 rounds | 431 s, 4 rounds |

The first column is from another simulated clock, with 32 cores for the solver, and the search for witnesses has become cheaper meanwhile.

## What failed, and wrong guesses

- **Moving every witness to a random run of its handler** raised the misses of playback.yaml's round 3 from 155 to 321. Many such runs exist only by a guess.
- **Dropping unseen retries made the guesses wrong.** An attempt was then seen only to time out, so its success was predicted to start a further retry, and a pack
  claimed a whole chain without dropping it. `WaveTest` found that; the large meshes had hidden it.
- **The order in which witnesses join** (earliest, latest or random) changed nothing beyond the noise. It is random.
- **Requests that cover pairs of attribute values in round 1.** With 8 or 32 of them, first-night-monolith and first-night-dubbo had the same rounds, and 32 tripled the log.
- **23 planning jobs in every round** took playback.yaml's searches from 17 to 47 million units, past their trial, and the listings that followed cost five times the CPU time.
- **The 192 largest packs of the baseline** as the second round of a warm start without digests took 7 rounds and 9 MB. The sets that lose their evidence came late.
- **No planned witnesses behind counters,** now that listings are cheaper: the next listing of istio-layered had not ended after three minutes on 5 cores. There was no control run.

## What stands in the way

- **Five rounds for playback.yaml.** Two to seven witnesses within k are new in round 6. They need a result that round 5 has first shown below them, such as a
  fallback that is unavailable on its retry. The bounds stop at a hypothesis, so nothing proposes them sooner; they would have to follow guesses. Round 5 would also have to
  hold the 120 audits and the 80 sets that lose their evidence, beside 177 witnesses.
- **Planning behind counters.** The first three rounds of istio-layered and of finagle-hydration take 176 and 211 CPU s of jobs. A third of their witnesses in round 3 are beyond k.
- first-night-regional's second round writes 83 MB, because most packs discover the same failover.
- istio-layered, finagle-hydration, grpc-scatter and first-night-regional were not run to their end here, cold or warm, and no architecture with k=3.
