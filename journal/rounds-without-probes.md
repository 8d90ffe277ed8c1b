# Rounds on a target that only injects faults

## The problem

playback.yaml took 43 batches and 1,030 CPU s without probes, where 0.1.0 took 9 rounds and 100 CPU s. There were two causes.

1. A graph with 200 counter tests gave up the bounds without trying them. playback.yaml passes that number in its fourth round, when its retry
   budgets show. Its searches with the bounds cost 25 million units of work a round, and the listing that replaced them 1,000 CPU s.
2. The coordinator kept one listed witness for each hypothesis. A hypothesis whose runs lose their evidence is never observed, so its 64
   sets ran one to four a round, for 30 rounds.

## The roofline

- **Depth.** Round 1 shows the names. A quorum's fallback then takes three more rounds: one branch fails, two fail, the fallback fails; and its
  retries one more. So no search ends in under 5 rounds, with or without probes, unless it can name calls that nobody has seen.
- **Capacity.** A retry budget of 2 that 20 call paths share allows two retries in a run, however many witnesses the run holds. Those
  histories take about three waves in the emulator. A target that puts all attempts of a call into one span has a state for each history of results,
  and they take about six.
- **Time.** A round takes its slowest run. The client's three timeouts add 17 s.

## The steps

Each row includes those above it. The figures are for playback.yaml at k=3 in lock step on 200 workers. The last column is the number of
witnesses in round 6, which shows the gain before it saves a whole round.

| change | batches | witnesses in round 6 |
| --- | --- | --- |
| 0.2.0 | 43 | 314 |
| Predict by analogous handlers, drop unseen retries, one job for each crash, join in order of time | not run to the end | 140 |
| Pack witnesses of at most k faults first, in 8 jobs and not 23 | 38 or more | 81, of which 26 within k |
| Try the bounds, and give up by measured work | 7 to 8 | 229 with the true counter tests, 84 within k |
| Runs that lose evidence, and the audit, take what the packs leave | 7, on playback-clean and -tight too | 106 |
| No speculation on timeouts over 1 s, and packs at most 2.5 s longer than a run | 7; 289 s in place of 302 s | 108 |

With probes, packs in every round save one of six rounds. Spreading the sessions over half a wave, with stubs that answer at once, cut the
virtual time of six rounds from 180 s to 24 s. A warm start takes 3 rounds and not 4, because its first round repeats packs.

## Listings by families

With a breaker on every call, or hundreds of request classes, the bounds fail their trial. The old listing of size 2 took 5,400 million units
on first-night-dubbo, and that of size 3 never ended. The family search lists them in 39 and 214 million, when it leaves out each run that reaches a
hypothesis with a witness. It needs the smaller failing sets, so the sizes follow each other and each has its own tail of rounds. It is slow on the
hypotheses behind breakers: size 1 of istio-layered takes 2,600 million units, against 84 million. So size 1 keeps the old listing.

## What failed

| try | result |
| --- | --- |
| Each witness in two packs | 16% fewer witnesses in round 4, no round saved, and nearly twice the planning. |
| Packing by number of faults, 1, then 2, then 3 | No change: 1,540 against 1,532 witnesses in round 5. |
| No speculative retry before a later claim on the same budget | No change in the misses, 289 against 290. They have another cause. |
| 400 rejections before a pack is full, not 100 | 351 against 359 witnesses left out. Conflicts leave them out, not the limit. |
| Witnesses for the predicted successors of a hypothesis, for spans that hold all attempts | Round 3 had 10,863 witnesses and not 8,508, and left out 3,193 and not 800. Used only from round 5 on, it saved no round. |
| A probe that refuses every branch of a join | It shows the fallback in round 2, but the bounds reach it with no fault to spare, so its hypotheses come no sooner. |
| Keeping a part of the last waves free for the audit | Where all attempts share a span, 600 witnesses beyond k then waited. Some of their hypotheses are within reach of k faults, so no proof can end before they have run. |
| A search for smaller witnesses of those hypotheses, with 3 to 24 million units in each job | It completed size 2 sooner, doubled the work of a round, and still left some of size 3. The whole proof takes 500 to 900 million. |
| A complete search without witnesses beyond k, beside the last rounds | Where all attempts share a span, it had not ended after 1,200 CPU s in round 8. The large witnesses are what makes that proof affordable. |
| A trial of 15 million units for each job | One hard rule ended it. It now ends by the predicted work of all rules. |

I had guessed that wrong predictions caused the slow decay of the witnesses. From round 3 on only 5% miss; the rest are new, or did not fit.

## Not done

- Fewer rounds where all attempts of a call share one span. The witnesses within k end in round 9 or 10. Several hundred larger ones take
  some more, at about two in a run, and twelve witnesses that need a long search are found only once no other is left. Running the witness that
  the proof beside each round finds should save a round or two.
- Four rounds with probes, which is below the depth above.
- Listing several sizes at once by families. It would need the failing sets of an incomplete size.
- Following a guess at a witnessed hypothesis in the family search, in place of leaving the run out. That would show a chain of hypotheses in one round.
