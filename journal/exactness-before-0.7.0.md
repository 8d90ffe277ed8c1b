# Exactness and the speed of playback.yaml, before release 0.7.0

The [work on the hard meshes](hard-meshes.md) was not allowed to change an answer, or to slow playback.yaml. Both were checked again on 024066b1, on eight cores of a loaded machine.

## New cases

The seeds start at 320,000,000. **No set, count or cause differed in 20,038 cases.** The run took 8,900 CPU s.

| check | agreed | unsupported, or too large for one fault | timeouts |
| --- | --- | --- | --- |
| `DifferentialRun`, all nine families | 5,995 | 0 | 1, of 60 s |
| The first independent checker (`v1`), on simulated campaigns | 8,829 | 535 | 11, of 25 s |
| The same through the command line, with baselines and budgets (`v1f`) | 1,216 | 73 | 11 |
| The checker of version 2 (`v2`), on simulated campaigns | 3,361 | 630 | 59, of 30 s |
| The same through the command line (`v2f`) | 637 | 9 | 4 |

The first checker has two changed lines, because `Finding` has other members. Four cases ran at once in each JVM. With a JVM for each, compilation took most of the time.
`counters-320006321` once exited with 4, as that JVM could create no more threads. Alone it agrees, and it is counted so. The timeouts were not compared, and are not counted:

- `DifferentialRun --family version_2`: 320019880
- `v1`: counters-320008759 counters-320014346 large-320009264 large-320009984 large-320010179 wide-320008993 wide-320009908 wide-320010778 wide-320011153 wide-320013508 wide-320014093
- `v1f`: causes-320005298 large-320005094 medium-320005502 medium-320005967 medium-320006087 small-320006131 timing-320005269 tiny-320005455 wide-320005093 wide-320005993 wide-320006278
- `v2`: classes-320000876 classes-320001254 classes-320001308 classes-320001587 classes-320001803 classes-320003504 classes-320003630 classes-320003891 classes-320004278 counters-320001440
  counters-320001692 counters-320001701 counters-320002219 counters-320002682 counters-320002916 counters-320003686 races-320001468 races-320001518 races-320001887 races-320001900
  races-320002031 races-320002148 races-320002274 races-320002278 races-320002373 races-320002485 races-320002494 races-320003088 races-320003291 races-320003403 races-320003417
  races-320004087 races-320004119 races-320004416 small-320000796 small-320000935 small-320001457 small-320001493 small-320001552 small-320001588 small-320001655 small-320001790
  small-320001826 small-320002402 small-320002983 small-320003014 small-320003167 small-320003442 small-320003725 small-320004045 small-320004067 small-320004306 small-320004589
  telemetry-320001289 telemetry-320001753 telemetry-320002167 telemetry-320003418 telemetry-320003728 telemetry-320004250
- `v2f`: races-320000100 races-320000226 races-320000267 races-320000559

A later build had a regression that the checker of version 2 found at once: [a set listed twice](bugs/given-fault-lists-a-set-twice.md).
On 850cea60 with that fix and the change below, 10,567 more cases agreed and none differed, in the same proportions and from seed 340,000,000. 613 were skipped, and these 45 timed out:

- `differential extended`: 340018463
- `v1`: causes-340010333 counters-340006834 large-340007309 large-340009004 wide-340007503 wide-340010758 wide-340011028
- `v1f`: medium-340005287 wide-340005283 wide-340005508 wide-340005553
- `v2`: classes-340000919 classes-340001135 classes-340001873 classes-340002197 classes-340002323 classes-340002728 counters-340000754 counters-340000826 counters-340000925
  counters-340001020 counters-340001164 counters-340002019 counters-340002523 counters-340002662 races-340000764 races-340001016 races-340001484 races-340001835 races-340002011
  small-340000767 small-340001032 small-340001541 small-340001662 small-340001743 small-340001761 small-340001806 small-340002360 small-340002364 telemetry-340001904 telemetry-340002084
  telemetry-340002313 telemetry-340002633
- `v2f`: races-340000238

## playback.yaml

The cells are single runs of `RoundBenchmark --threads 1`: simulated seconds, and the jobs' CPU seconds. The load makes the latter vary by a factor of two. All builds have the same digest for a seed, and that of seed 1 is the expected file's.

| seed | 0.6.0 | 024066b1 | without the prediction |
| --- | --- | --- | --- |
| 1 | 236, 236, 236; 28 to 42 | 238, 238, 238; 48 to 71 | 235; 31 |
| 2 | 238; 65 | 239; 86 | 236; 72 |
| 3 | 238; 51 | **249; 337** | 238; 45 |
| 4 | 235; 33 | 237; 36 | |
| 5 | 237; 45 | 238; 84 | 236; 36 |
| 6 | 241; 61 | 238; 73 | |
| 7 | 237; 56 | 236; 43 | |
| 8 | 236; 32 | 239; 90 | 236; 54 |
| 9 | 237; 74 | 237; 57 | |
| 1, with `--job-time-factor 0` | 231; 59 | 267; 87 | 268; 82 |

So 024066b1 was slower, by 2 s in the mean. The cause was the prediction that [an exhausted budget fails its call](packs-by-attributes.md#what-it-cost). It makes the planner repair more witnesses in round 4, and on
seed 3 the later rounds then needed listings. **That prediction is undone.** A larger trial of the bounds would have kept it, but not the cost of the plans, and was not tried.

| the cost of undoing it, one run each | with | without |
| --- | --- | --- |
| uber-domains, seed 23, two faults, `--job-time-factor 0.5` | 329 s, first finding after 207 s | 338 s and 260 s, with the same sets and rounds |
| `nested-breakers 12` | 539 s, on cecfed4e | 551 s, with the same sets and rounds |

The large meshes were not timed again at three faults. With free jobs, the last row, both newer builds take a seventh round. On 024066b1 it only confirms one late finding. That occurred in no run that counts the jobs' time.

## The other conditions

- With 30 calls that wait for an hour, the crash of a required service is a confirmed finding while those runs still wait ([slow runs](slow-runs.md)). The reproduction exits with 0.
- The progress line shows no share above 99% (`ProgressDisplayTest`). No long campaign was watched again.
