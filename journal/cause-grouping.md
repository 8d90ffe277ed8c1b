# Grouping failing sets by cause

## The problem

playback.yaml has nine defects and 603 minimal failing sets for its first request; playback-tight.yaml has one defect and
13,377. An engineer needs nine findings and one, with ids that stay the same from night to night. Most sets never run,
so the cause must be computable from a derived span tree, tens of thousands of times, without visiting all 9,000 spans.

## Keys that were compared

Each key was computed from real runs of the 603 expected sets of playback.yaml.

| key | groups | what goes wrong |
| --- | --- | --- |
| the root's result | 4 | four defects are all "entry error", three more "entry invalid" |
| the names on the failing path | 39 | one group for each attempt number and caller |
| the same without attempt numbers | 21 | one defect in a shared service splits by caller, and changes when a caller is added |
| service and step of the origin | 12 | a retry budget that four steps share splits in four |
| the chosen key, plus the origin's result | 10 | one defect ends in `timeout` or `unavailable`, by the kind of the last fault |
| **service, step or counter, and mechanism** | **9** | |

The mechanism therefore never names a fault kind: it is "no attempt succeeded", "deadline exceeded", "counter limit
reached", "returned RESULT" or a final count. The chosen key gives one group for playback-tight.yaml, with the same id as for
playback-tight-small.yaml, and the same nine causes for playback-small.yaml under seeds 1 to 4 over all 2,000 requests.

## Following the result

- A failure follows a failed child; `degraded` and `invalid` follow a child with the same result. So a rule that turns two
  degraded hints into `invalid` is an origin, and the hints are not.
- Among the attempts of a call, the first whose handler failed is followed, even if its response was late.
- A call that a later attempt recovered is skipped. That matters for flat traces, in which all attempts are siblings.
- Results are uninterpreted strings, so anything but the mesh format's successes and HTTP statuses below 400 counts as a
  failure. A wrong guess changes the grouping, never the list of sets.
- The fault set turned out to be unnecessary: the tree already shows each fault's effect.

## Wrong guesses

- **The kind was part of the id.** Differential seed 1545 has an export that fails without losing a span under one fault
  set, because its services recorded none, and loses spans under another. Lineage learned from the first and predicted a
  violation for the second, whose run was missing evidence. One defect became two findings, and confirming that set would
  have looked like a broken promise and started the whole-run search. The id now leaves the kind out, and a predicted set
  whose run loses its evidence moves to the finding of that run.
- **Causes used the handler span's name.** Handlers with equal `input` share one rule whatever their names, so a derived
  tree does not have that name. An origin in a handler's own rules now has the subject `handler`. Two
  endpoints of one service then shared a finding, until [the cause gained the endpoint](finding-ids.md).

## The representative

It is the smallest set, then the smallest seed and request index, so it does not depend on scheduling. Both of its runs
are dispatched as soon as it is reported, and again whenever a smaller set arrives. Waiting for the size to complete would
avoid the displaced runs, but adds a round to every campaign with a finding of size k.

## A second cause behind a known one

An inverted timeout and a lost message both end in "no attempt succeeded" at the same call, so a new defect hid in an accepted finding.
An attempt that timed out while its handler, which succeeded, waited for a failed call now has its own mechanism, which names that call.
A set with one such attempt and one lost attempt stays with the lost one: otherwise every mixture would need a rule, and the set of only
late attempts has the same size. playback.yaml keeps its nine ids.

On real services the effect joins the cause if it is not an error status: a hang, a failed check, an exited process. Statuses do not,
because one missing fallback gives 500 under one fault and 504 under another. Numbers in a call's name are masked, so ten items are one
finding. A cause keeps the id that it had before these rules, which baselines and accepted findings of 0.1.0 match.

A retry that returns to the dead replica and the loss of all replicas also end in "no attempt succeeded". The trace does not tell them apart,
since it has neither the number of replicas nor the refused attempts. So the HTTP target adds "only one replica was tried" to the effect.
Keying on "a live replica was not tried" was rejected: with three replicas and two attempts it holds before and after the regression.

On Bookinfo, a crash of `reviews` ended a handler that waited for `ratings`, and a third finding blamed `ratings`. Such a handler now has
its own result, which the tracer does not follow. Mailchimp's unhandled 503 still shares a finding with a crash of the same service, unless
`expect.status` accepts 503, as that example's own test does.
