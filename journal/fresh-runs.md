# Judging runs on real services as if they had just started

This describes 0.2.0 and 0.3.0. [evidence-for-a-pass.md](evidence-for-a-pass.md) replaces its behaviours and its provisional answers.

## The problem

Release 0.1.0 ran every experiment on one long-lived copy of the system. Of 18 small systems from public bug reports it printed "no bug"
for 8. A breaker that one run opened made the next run's faults miss; an uncounted first request filled a cache; a round-robin cursor
ended the campaign as nondeterministic; a retry after 30 s came when the campaign was over.

## State

| option | why not, or what it costs |
| --- | --- |
| Restart everything for every run. | Exact, but a Spring service takes many seconds to start, and most services hold nothing. |
| Send a request without faults after each run, and restart if it differs. | Misses state that shows only under a fault. A fallback to the last good value passes on every used process and fails on a new one, while all requests without faults are alike. |
| Run each single fault on new and used processes, and trust the services if they agree. | Misses the same fallback behind a second one. |
| **Restart an instance whose behaviour no new process has shown.** | Chosen. |

A handler is taken to be a function of its requests and of its calls' results. If a used process maps the same inputs to the same outputs
as a new one did, state had no effect. The unit is an instance's whole run and not one execution: a breaker that opens between two
executions of one run would otherwise teach that "no call" is what a new process does.

The kernel refuses a crashed instance's connections, so no record shows whether a caller tried. The crash is therefore an input of every
service that ever called that instance. Without that, "the breaker is open" and "the call was refused" are the same behaviour.

## Late work

Holding each answer for the window of 35 s costs one window for each size and one for the confirmations: 140 s at k=2, against 5 to 45 s
of work. Keeping restarted processes alive on other ports was rejected without a trial: they hold file locks, second ports and
registrations. So answers are provisional, the campaign waits once, and behaviours whose watch a restart cut are run again first. A late
call discards the whole search, which is simple and is paid only by systems that have late work. A journal of the unconfirmed experiments
makes that hold across an interruption. A cluster has no point at which all workers could wait, so its workers hold each answer.

A worker that retries for as long as its callee is crashed is late after every settle time. At 12af99d, one such system restarted the search five
times, with settle times of 1.0, 3.4, 10, 32 and 35 s. The restarts took about two minutes. The larger cost is the last search, in which every
run with a fault in that callee must be idle for 35 s. A larger growth factor would therefore save little.

### Without a trace id

| way to link a late TCP command or process exit to its run | result |
| --- | --- |
| Look for the run's id in the command. | Not built: a later request may read the rows of an earlier one. |
| Blame the copy's latest run. | Not built: the cause may be any run of the last 35 s, and each wrong guess starts the search again. |
| **Follow every behaviour by an idle window.** | Chosen for commands, if there is a check. It found a retry after 9 s, in 7 minutes on a busy machine. It costs 35 s of a copy for each behaviour. |
| **Do that only after such an event has been seen between runs.** | Chosen for exits. It missed a command that came during a later run. |

The first version ran the check and ended the faults before it watched. It lost a retry that came during the check, and it took the commands
that a client flushes after a recovery for late work: two campaigns had no verdict after 700 s. A watched run now keeps its faults and has no check.

With a check that has no `${run_id}`, one copy awaited the windows one after another. Further copies now do only that waiting. A stateful
service with three steps took 559 s before and 184 s after, in one run each on a busy machine.

## The number of copies

Netflix in the Filibuster corpus has timeouts of 15 s, so its runs mostly wait. With 8 copies it had run 304 of its 915 experiments after
19 minutes, and was stopped. Spring services spend their time in starts, where more copies only compete for processors. So the pool grows past 8
while runs take four times as long as starts. Netflix then finished in 25 minutes, in one run at the same time and load.

Copies can share a database without ldfi seeing it. The first test for that was a flaky set together with a failed request without faults.
It missed copies that disturbed only each other's long runs. The first flaky set is now repeated while the other copies are idle.

That finds only interference that varies. Running one copy by default would be exact, and would cost every system its parallelism. Instead,
`/proc` shows the connections and files that the first copy keeps open, and some answers are repeated after the other copies have stopped.
State that is opened briefly and affects none of those answers still goes unnoticed.

## Stalls

At a load of 329, a sound service closed the connections on which ldfi's client wrote over 100 ms late, and that became a finding.

| option | result |
| --- | --- |
| Repeat a run that recorded no call. | Not built: a refusal leaves no record either. |
| Void every run with a stall. | Not built: on an overloaded machine nothing would count. |
| Void only the failures in which a stall delayed an event. | A service that fails every third run passed, at a load of 70. |
| **After such a failure, void passes with a stall too, and require 30 passes.** | Chosen. |

The 30 passes are expensive when a used process hangs. A router that leaks one of two pooled connections for each 503 passes after a start, and
hangs for the request's 30 s in the next run. At 12af99d, without a stall in a hanging run, that set took 35 s. Pausing ldfi with `SIGSTOP` during the
hanging run triggered the rule. Every further round then had a hang, and the set was undecided after six minutes. The restart discards
such a run anyway, so it could be exempt from the rule. That is not built: an intermittent failure also looks like a new behaviour of a used process.

## Wrong guesses

- **A closed socket was taken to be gone.** "Another process listens" on a reserved port was ldfi's own probe, whose descriptor a child
  process held until its `exec`. With four threads starting processes, 35 of 2,000 listening probes accepted a connection after their
  closing. Of probes that only bind, 26 blocked the server's bind; with `SO_REUSEADDR`, none did.
- **Masks were learned from any two runs of an experiment.** Ten parallel calls `/items/100` to `/items/109` race with a `crash-during`,
  so two runs held different subsets, and the ids were taken for a nonce. Two names that answers have used are now never merged.
- **Racing calls were compared after masking.** The masks had just learned the race itself as variation, so it was never seen.
- **A check command was assumed to read only its own run's state.** One that counts all requests since the start failed in the second
  request. Without `${run_id}` in the request, the first request now follows a whole restart, and a failure of a later one counts only if
  the same state passes with a response to no faults.
- **Late calls were recognised by their trace id.** A retry from a queue has none, and the campaign passed. Calls between runs are now
  recorded, and compared with what a new, idle system sends.
- **Every unknown protocol at a proxy ended the campaign.** A cluster node that dialled its dead peer's old port stopped one. The port
  ranges are now disjoint, and a service that has spoken HTTP has no such problem.
- **The evidence digest of real services was 0.** Reports read that as "the target gave no answer", and showed no trace.
- **Every retry was taken to have a visible cause.** At a load of 500 on 32 cores, callers timed out on responses that the proxy had
  delivered. Faults on their retries never fired again, and two campaigns ended as flaky. A retry that some run did not need may now stay unreached.
- **Runs without faults were taken to show all routing.** They never call a fallback service. With random routing to it, the crash of
  one replica was flaky, or passed by chance. The first set that reaches such a service now runs 16 times.
- **Only failures were suspected of being caused by a delay.** With 25 runnable threads for each core, a `crash-during` that charges twice
  passed in two of four runs and was flaky. A caller that times out before the crash does not retry. Delayed passes are now void beside two failures.
- **A failed run without faults was taken for a set-up problem at once.** A timer's flush carried the previous run's trace id, was rejected
  as a late call, and failed the check. Such a failure now counts only after the late calls have raised the settle time.
- **Routing that looked random was taken to be random.** Round robin with one stray retry looks the same, and a fixed number of requests
  between runs can then meet the cursor at one position. A campaign missed the crash of one of two replicas. That number is now random.
