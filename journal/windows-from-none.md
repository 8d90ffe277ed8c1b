# Opening windows from none

## The problem

With [lanes](lanes.md), over half of the time went to families that end undecided. On aws-cells such a visit took 30 to 260 ms, as long as 1,000 exact sets. It first found every
threshold that could open at any time, then narrowed 60 windows for up to 24 passes, and only then divided. Of 32 undecided families of two crashes and any drop, one had a failing set.

## What was kept

The windows now open from none, with their times, and the passes stop once some runs reach the goal and others do not. A wider window removes no run, so further passes could
not decide that family. Its analysis guides a division and nothing else.

Single runs on recorded lineages, for a fixed random part of size 3, in CPU s on a loaded machine. All complete runs of a case gave one checksum of sets, classes and causes.

| change | istio-layered | finagle-hydration | aws-cells |
| --- | --- | --- | --- |
| Before | 30 | 26 | unfinished at 30 |
| For families with an open pool | 22 | 12 | 9 |
| With the sets of one crash too | | | unfinished at 30 |
| The same, and for regions too | 23 | | 18 |

With lanes and this change, all of size 2 takes 33 CPU s on aws-cells (an estimated 800 or more before), 17 on finagle-hydration (50) and 54 on istio-layered (110).
With lanes alone, on 32 idle cores, monzo-ledger took 91 s. finagle-hydration, istio-layered and first-night-regional were unfinished at a limit of 100 s, and used only 52 to 77% of the cores; why is not known.

- **Opening counts.** A budget of 5 is refused only at a sixth retry. Undecided families of two crashes and any drop fell from 2.9% to 2.3% on finagle-hydration.
- **At most 24 new windows in a pass.** Two drops can open any of linkedin-parseq's 348 breakers. With 8, its undecided visits took 46 ms for 184, and the other meshes were up to 6% slower.

## What failed

| option | result |
| --- | --- |
| Evaluating a stage apart for each usage of the stages before, so that one drop cannot delay every test | 17% fewer families on aws-cells, in 5% less time. No gain on istio-layered. |
| Separating the drops that open a first window, in one division | 18 families for 22, in equal time. |
| Separating the drops near the entry | 59% of the undecided families stayed so with only the drops below depth 4. |
| Dividing a pool without a sample class | Slower: the classes are the reason for too many. |
| Only two passes of narrowing for open pools | 30 to 20 CPU s on istio-layered, and no gain on the others. One pass was far worse. |
| Not storing a summary that a slot only passes on | 13% fewer ints, in equal time. |

## A small program always gets a cover

One case of `WitnessListingTest` (seed 32: two counters, nine thresholds, no lanes, a hundredth of the work limit) went from about 75,000 jobs in 0.5.0 to over the harness's limit of 100,000.
The early stop was the cause. A family without a cover passes its wide windows on to its parts, and its regions are not restricted to the faults that reach the goal, so it divides further.
Separate groups of hypotheses, unshortened jobs and a work limit on listings ahead had changed nothing.

With at most 16 thresholds, the passes now go on to a cover. Single runs on a loaded machine; the meshes ran with three faults and lanes. Work is in millions of ints.

| case | thresholds | early stop | cover |
| --- | --- | --- | --- |
| Seed 32 without lanes: jobs of its first two listings of size 3 | 9 | 16,426 and over 19,000 | 1,624 and 4,256 |
| The same, all jobs | 9 | over 100,000 | 19,180 |
| Seed 32 with lanes: families, and work | 9 | 17,292, 393 | 5,894, 408 |
| playback-small: work | 5 | 73 | 86 |
| grpc-scatter-small | 7 | 20 | 25 |
| hedge-above-counter | 9 | 206 | 216 |
| first-night-saga-small | 15 | 80 | 61 |
| istio-layered-small | 24 | 81 | 285 |

So with lanes a cover neither gains nor loses much up to 15 thresholds, and at 24 it costs over three times the work. Programs with more than 16 are searched as before.

## Many windows open without their times

With a breaker on every call, the summaries that give each window its earliest time took 44% of size 2 on istio-layered and 43% on linkedin-parseq. The evaluations took 8% and 17%.
Those times decide little. A large region holds a drop that delays any test past the earliest addition of some other run.

So a family with several attempts and more than four windows now opens every threshold that `MaxCounts` reaches, with the window that the family has inherited. That window holds for
all its sets, so the argument of `analyzeFromNoWindow` is unchanged. `OrderCheck` still compares each test that the goal needs with the additions of the same run. Single sets, families with
few windows and programs with at most 16 thresholds keep their times. The limit of 24 new windows in a pass is gone, since opening one now costs nothing.

Single runs on recorded lineages, on a loaded machine whose CPU times varied by a factor of two. Work is in millions of units. Each pair gave one checksum of sets, classes and causes.

| case | with times | without |
| --- | --- | --- |
| istio-layered, size 2 | 129, in 53 CPU s | 61, in 28 CPU s |
| The same, size 3: one busy crash, one of 18 drops, and any drop | 22 | 13 |
| linkedin-parseq, size 2. The second figure also has the lanes' limit of 5 analyses, for 1.5. | 414, in 141 CPU s | 184, in 102 CPU s |
| linkedin-parseq at two fifths of its services, size 2 | 35 | 35 |
| finagle-hydration, size 2, and size 3 with one given crash | 12.5 and 10.7 | 12.1 and 8.7 |

The first version also dropped the times of idempotent writes, which none of those measurements covered. Every run reaches such a threshold, and only the times show that its first test is false. Samples
put the listing of size 3 on first-night-saga at 90,000 to 180,000 CPU s, against 1,600. So a pass that reaches a threshold of 1 keeps its times, and one sample then gave 850.

`ManyBreakersTest` compares meshes of 21 breakers with the oracle. It fails if the reached thresholds are not opened.

| option that failed | result |
| --- | --- |
| Times for up to 16 windows | istio-layered 65 for 61; the reduced linkedin-parseq 31 for 35. |
| Opening a window only if enough additions can precede a test in the order of the spans, so that a call's own failures do not count | 40% fewer analyses on the reduced linkedin-parseq. Its vectors hold every tested counter, so the work rose: 43 for 35 there, 82 for 61 on istio-layered, and 261 for 184 on linkedin-parseq. A lower limit for the lanes made it worse. |
| Analyzing the sample class before all classes | 12.6 for 12.9. The analysis of all classes is mostly cached. |

Beside a busy crash of istio-layered, the windows still grow from pass to pass, as in 5, 6, 19 and 64: an open breaker may reject a call in any run, and that failure opens the breakers above it. Half of
the divisions that follow have no lead, and halve their region.

## What stands in the way

**aws-cells does not finish size 3.** About 12 of its 657 crashes leave a required call to win or lose a race for the last tokens of a budget. Beside such a crash nearly every
drop shifts that race, so ranges decide only small regions. One of them with a fifth of the call tree had not finished its pairs of drops after 50 CPU s, which predicts over 1,200 for
each. Deriving all 28 million pairs would cost about as much. Yet only 1 in 18,000 random triples of crashes is minimal and fails. The next step is a proof from one exact run that a drop cannot
change the order of the tests which matter.

**linkedin-parseq does not either.** Its known pairs divide the drops into hundreds of parts, and beside each part the other two drops are divided again by 348 breakers. Searching once under the
assumption that no breaker opens, and once for the sets that can open each, would turn that product into a sum. It is not built.

The faults of a pool still add to a counter all at once, although a set has only one of them. A count for each fault was designed and not built.
