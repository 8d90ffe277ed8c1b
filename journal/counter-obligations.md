# Proofs behind breakers and budgets

## The problem

Version 0.1.0 let each counter test give either result, and tracked a counter's events when that produced a spurious counterexample.
Ten of twelve independently generated meshes with breakers and budgets did not finish. Spurious counterexamples of different counters
multiplied, and each tracked counter multiplied the number of bounds.

Times below are single runs of `CampaignBenchmark` at k=3 on virtual machines of 8 cores, whose speed varies by up to 2x.
`rN` and `fN` are the realistic generator's seed N, without and with `--fragile`. `o1` to `o5` are five meshes (shop, search, bank, feed,
dispatch) whose author had not read the solver.

## What was kept

| change | gain by itself |
| --- | --- |
| Force dangerous tests to be false, and prove that in one obligation for each counter | Counters add up and no longer multiply. Alone it left r2 unfinished at size 2 after 40 s. |
| Give a true test the cost of a crash that it needs, by counting additions | r2 finishes in 22 s. |
| Leave out additions that follow a true test | An open breaker no longer justifies itself by the retries that it causes. Not timed alone. |
| Divide the search by the result of each final check | o5 went from unfinished at size 2 after 70 s to 26 s in all; o1 from 54 to 25 s. |
| Require that the divided half really makes that check | Without it each half repeated the whole search: size 2 of one generated mesh took 118 CPU s, and 28 with it. |
| Keep bounds of partitions apart by duration | Size 2 of playback.yaml with outages and partitions: over 315 CPU s, then 49. |
| Cap the guards that one crash or counter gives a wide join | o4 had no answer for size 1; at k=1 it now takes 21 s. |

## What failed

- **Nested assumptions, one test at a time, with all other counters free.** Sums of spurious delays still made every timeout fire.
- **Forcing a test whenever the counterexample's fault was not reached.** It was slower on every mesh tried.
- **Keeping all bounds apart by duration.** It cost 1.7 to 2 times on meshes without partitions.
- **Trying more faults for each evaluation of the bounds.** f1 took 182 CPU s against 167.
- **A better hash and shared request sets for reported failing sets.** A mesh with 4.3 million sets took 127 s against 128, since most of
  its time goes into archiving and export. It was reverted.
- **Flat arrays of additions and exact filters in the deriver** were kept, but gained much less than guessed: o3's derivations went from
  111 to 89 µs, and r6's stayed at 51.

## Wrong answers on the way

The differential tests found three, none of which a release had.

- A decided final check also restricted obligations. After a violation the forced run can give that check another result.
- A hypothesis that one evaluation named exactly could be merged by another, and so stop being the goal.
- Two bounds could become equal by merging, and then removed each other. It showed in 2 of 100,000 cases, after 43,000 others had
  shown nothing. `BoundSetTest` finds it within 200 seeds.

## What remained slow

In r6, o2 and o3 only 1 to 6% of the sets that the bounds propose make the watched test true. One crash satisfies the condition of many
counters that it does not exhaust, and their tests are then free again. Size 2 of r6 takes 420 CPU s.
[The perturbation analysis](perturbation-analysis.md) is the answer to that.

## What each part gains beside the family search

Each part was turned off alone. The figures are CPU seconds of jobs, or of the process in the last three rows, from one run each.

| workload | all on | no obligations | no counter-only search | no conditions | no separation of path faults | no tracking |
| --- | --- | --- | --- | --- | --- | --- |
| A small mesh with a breaker for each call, with mid-run crashes, k=2 | 1.8 | **7.4** | **6.6** | 1.9 | 1.9 | 1.7 |
| The same at k=3, for one request | 69 | not run | not run | 72 | 67 | 68 |
| That mesh without probes | 12.3 | 13.1 | 13.4 | 12.5 | 11.9 | 12.6 |
| One breaker for 80 services in sequence, without probes | 12.1 | 12.5 | 13.4 | 11.9 | 12.5 | 15.7 |
| One budget for 80 parallel calls | 35 | not run | not run | 27 | 37 | 32 |
| One budget for 80 services under six callers | 18 | not run | not run | 20 | 17 | 19 |
| r2 | 103 | not run | not run | **50** | 99 | 93 |

Obligations and the counter-only search pay where crashes in mid-run keep the family search out. Conditions and the separation of path faults gained
nothing here, and r2 was quicker without conditions. They remain because no large mesh with mid-run crashes, and none that the bounds win against the family
search, was measured without them. They are the next to delete. The summaries of idempotent writes and the orders of the perturbation analysis were not measured.

`FAVORED_TIME_RATIO` was deleted without a measurement: the portfolio that it weighted no longer completes a size that the family search covers.
