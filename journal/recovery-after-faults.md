# One check of recovery after every fault

Testers showed eight false passes and two false findings on ordinary services. They had three causes: ldfi repaired the system before it looked, each mode of
running had its own check of recovery or none, and a failure that was seen became a warning.

## The design

`RecoveryCheck` sends a series of faulted requests, then strict requests without faults, and then repeats the series' checks. A failure gets a control: the same series without
faults, at the same pace. It has three modes, which are watches, so that void runs, confirmation and the test of copies need no new rules.

| mode | series | for |
| --- | --- | --- |
| `UNREPAIRED` | One run. Its hung connections stay open, and its crashed instances then restart. | The first passing set with each fault, if it has a crash or an unclosed call; and every set of crashes |
| `BURST` | 29 consecutive runs, with hung connections left open | The first passing set with each fault |
| `REPEATED` | 29 requests under a crash that has lasted for a window | As before |

Every request that tests a recovery, in any mode, goes through one loop, `SandboxDriver.pollRequests`.

## Options

| question | chosen | rejected |
| --- | --- | --- |
| When do bursts run? | Before the windows. | After them, or only as `REPEATED`. By estimate, a breaker that never closes then takes 135 s to show, and three such runs exceed the reproduction's budget. |
| Which sets get one? | The first with each fault, which is linear in the injection points. | All sets: a slow pair would have 31 runs instead of 2. |
| How long is one? | 29 requests, within 3 minutes. A quick set has had its repeats, so one window and 10 requests suffice. | One window for all sets: a timeout of 5 s would allow 7 requests, fewer than the usual pool of 10. |
| Hung connections | Kept only in the two new modes. | In every run: stateless services share their processes, so one set's hung call would fail other sets. |
| A hung connection to a database | Silent until its caller writes again, and then reset. Not for subscriptions, blocking commands, unknown protocols, or a check through a TCP proxy. | Silent for good: a correct client that shares one connection, and gives up on a command without closing it, would never recover. |
| The restart of a crashed instance | After the run's check, and with `reset`. | Before the check: most test doubles keep their records in memory. |
| A spent retry budget | The failed request lacks a call that saved an earlier one, and a request without faults passes at once. | The missing call alone: a refused attempt leaves no record, so an open breaker that skips its fallback looks the same. |
| `reset` | Omitted for as many requests as passed without it in the baseline. | All or nothing: a stock of ten items would have switched the test off. |
| An excused failure in a burst | It must recur at about the same request in a second burst. | Excusing it at once: a random failure would pass with a warning. |

## Cost

Virtual time of the simulation's correct `NO_FALLBACK` system, with five single faults on one copy:

| window | call timeout | before | first version | now |
| --- | --- | --- | --- | --- |
| 2 s | 0.5 s | 109 s | 152 s | 130 s |
| 35 s | 0.5 s | 803 s | 845 s | 849 s |
| 35 s | 2 s | 786 s | 916 s | 919 s |

With a window under 10 s, a crash gets only `REPEATED` and no burst: the burst was 20 s of the
121 s of a campaign on a Redis queue, which had taken 82 s before.

A failure that needs several faulted requests takes 65 s to count, in each of up to three experiments. Each start of a system with NATS waits 3 s.

## Wrong guesses

- The first control for expired state was the held watch without faults. The simulation then gave false findings for dropped calls, at lifetimes of 2 s and 11 s with a window of 10 s:
  a run with a timeout also outlasts its control. The control now has the failed check's age since its request began.
- A failure after a restart first needed `repeats` runs of one window each, in each of three experiments. The reproduction with Redis then ran out of its budget on a busy machine.
- An independent model tester found nine [defects of the first version](bugs/first-recovery-check.md), five of them false findings.

## Tests that changed

- `PassEvidenceIT.withMayFailTheNextRequestMayFailCleanly` required the false pass, and now requires the finding.
- The simulation's correct `LATCHED_BREAKER` answered 500 while its breaker was open under a lasting crash, which is now a defect. It serves its fallback instead.
  `RecoverySimulationTest` has the twin that answers with an accepted 503.

## Not attempted

- **A cursor without a digit.** A sound rule would look for the value in the poll's previous response, which `StandingCalls` does not get.
- **A rare ping, or a message that resembles a poll,** has the bytes of background traffic.
- The intermittent failure of `LaterRequestsIT.aCallThatOnlyFollowsIdleTimeGetsItsFault` did not recur: its four cases passed on three overloaded cores.

## The time limit of `CrashedInstanceIT`

One of its campaigns once ran out of `--max-duration=4m` under load, and the limit was raised to 10 minutes. That was wrong, since a fault test's limits must not follow the system. It is 4 minutes again.

| two campaigns at a time, on two cores that also ran | slowest test |
| --- | --- |
| The judge's simulations and other campaigns, before the 29 requests after a restart | 162 s |
| A busy loop each | 169 s |
| Up to seven other campaigns | 197 s |

At a load average of over 200 on 30 cores, three of its campaigns ran out of that limit. The system was not made faster. The slowest campaign sends about 145 requests, each of which waits for the test's `settle_ms` of 300 and starts a Python check. Its repeats already end after 30 s,
so load lengthens only the rest. Fewer requests would mean fewer repeats.
