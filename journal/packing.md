# Packing and rounds

## Problem

At 36 s an experiment, the time to the answer is the number of waves of the 200 workers. playback.yaml at k=3 has about 13,000
hypotheses, and needs 12,257 experiments with one witness in each.

## Options

| option | experiments | rounds | note |
| --- | --- | --- | --- |
| No packing, strictly by size | 12,257 | 13 | over 60 waves |
| Each witness tries up to 24 packs; a call's attempts are siblings | about 1,900 | over 11 | A retry budget of two allows two permitted retries in a run, so each budgeted history took about a run of its own. |
| The same, with a span for each attempt | 1,111 | 10 | |
| **Each pack tries the queue until 48 witnesses are rejected** | 1,138 | 11 | The second round's jobs fell from 19 to 15 CPU seconds: the scenario and the counter history stay in place. |
| The same for a slow target: one wave a round, searches from the fourth round on, the audit and confirmations in the last rounds | 1,272 | 9 | Costs about twice the solver time, on workers that would be idle. |
| The same, with a proof and an enumeration beside each late round, and single faults that reach the client run alone | 1,270 to 1,320 | 8 to 9 | On 200 machines the row above took 12 rounds, the last four for 16 experiments. The first finding moves from round 5 to 4. |

All sizes are gathered at once, smallest witness first. Gathering size by size would repeat the chain of retries for each size.

A pack is accepted by prediction: an unobserved alternative is guessed to be the first one that was seen. Of the first round's 2,773 single faults, under a tenth were missed and ran a round later. Sparse packs are predicted better, so witnesses are spread over a fixed number of packs before
any is filled.

## What failed

- **Packs on a mesh of depth 25** passed the emulator's limit of a million spans, because a dropped response at each level doubles the
  work below it. A pack may now be predicted to have five times the fault-free spans. A few still pass the limit, and are discarded.
- **A discarded pack was taken for a lie** once lineage derived that it passes. Only a run that reports lost spans, or a set within k,
  counts as one now.
- **Witnesses in the telemetry path** lose the evidence of their whole pack. They are packed apart from the others.

## Not done

Rounds do not overlap: a round waits for all its runs, and the scheduler copies the slow ones to idle workers. The search has no clock,
so it cannot tell a straggler from a result that is 10 ms late. Starting at 95% of the results would delay the successors of the other 5%
by a whole round in every campaign.

The floor is about 126 runs, the combinations of the largest span. Rounds are the tighter limit: a call with four attempts needs five.
