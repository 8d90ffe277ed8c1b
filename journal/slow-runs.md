# Slow runs, and when confirmations start

## The problem

In `missing-timeouts`, a third of round 2 waits for a timeout of an hour. With 60 shelves, the first finding came after 3,710 s and the verdict after 7,347 s.

The limit for the verdict is 3,673 s: the run without faults, and one run with that timeout, since only a run shows what the handler does next. The limit for the finding is three runs, 110 s.

## What each change gained

The figures are simulated seconds of `RoundBenchmark`, one run each. Each row includes those above it.

| change | case | first finding | verdict |
| --- | --- | --- | --- |
| None | 60 shelves | 3,710 | 7,347 |
| A round does not wait for a run that is predicted to take 72 s longer than its quickest | | 111 | 7,310 |
| Slow runs do not count as witnesses that are left, so the audit opens beside them. An audit that found too few sets is repeated then. | | 111 | 7,310 |
| The audit draws another fault if one leads to a hypothesis | | 111 | **3,673** |
| Before the next row | 3 shelves, too few for packs | 3,708 | |
| Runs without a pack get a predicted time, and the gathered size is also enumerated | | 110 | 7,308 |

Three further rules were not measured apart. A run whose slowness nothing predicted is late at three times the longest time so far in its round. Slow runs get at most 96% of the workers. The audit
waits until only slow runs are left, which moved a finding from 146 s to under 120 s on 128 workers.

## What it costs

The audit then samples only what is known before the slow runs end. That gave a [false pass](bugs/audit-beside-slow-runs-misses-a-false-promise.md), so it is repeated if they reveal a rule or add a copied state.
Limiting the audit to quick sets in every campaign was rejected on paper: with timeouts of a minute, it would audit only crashes.

## Confirmations

The last listing reports sets as it finds them, and a smaller set replaces the representative of its finding. All confirmations were requested at once, so those of replaced sets stayed in the queue.
first-night-dubbo ran 1,292 in its last rounds in four of eleven campaigns, and took 721 to 740 s. The others had confirmed a forecast first, ran about 1,900 experiments and not 2,580, and took 584 to 669 s.
Until that listing ends, confirmations now get only the free workers.

## Wrong guesses

- That twice the median is a safe cap. It fails once half of a round is slow, so the reference is the quickest run.
- That opening the audit early is enough. It opened in round 2, found no set, and was repeated after the hour.

## What stands in the way

- A mesh with a fallback behind the long timeout, or with fewer passing sets than `--audit`, audits its slow sets after the slow runs, and takes two timeouts.
- A handler with 12 parallel calls without a timeout takes three timeouts at two faults, because each result shows the next hypothesis.
- A finding whose smallest set has such a timeout needs it once more for its confirmation.
