# Copies of the services across processes

**Problem.** Seven reproductions of testers had one theme: what a process knew about copies, files and running containers ended at its boundary. Five of them were
false passes, most with default settings and no fault.

Only the chosen options were built, so the others have no numbers.

| option for a cluster without `copies` | judgement |
| --- | --- |
| Stop the copies of all workers, and let each verify in turn | It keeps the speed. But it needs a new phase in the scheduler, the handover of a lost worker's answers, and a proof that a silent worker's copies have stopped. It tests only a sample of 16 answers. |
| One worker at a time, with several copies | It helps only workers with several slots, and still needs the handover. |
| One copy at a time | Chosen. The turns for services with a `reset` exist already, and nothing is left to verify. `copies` restores the speed. |

| option for a resumed embedded run | judgement |
| --- | --- |
| Start the search again | Each interruption would lose all results, and a campaign that is longer than its CI job would never end. |
| Open the gap | A correct system would have no verdict after any resume. |
| Log the sampled answers | Chosen. They are at most 17 discoveries for each process, and the state machine no longer needs a notion of a lost verification. |

| option for files outside the scratch directory | judgement |
| --- | --- |
| Log the time of the first start, and treat later files as written | A fresh checkout before a resume would make every source file look written. |
| Keep the paths in a file of the machine | It would also cover later campaigns, but nothing says when such a record expires. |
| Log the paths | Chosen. The first scan after a write has to come early: the baseline's window lasts 35 s, and a worker may stop during it. |

**Cost.** A correct stateless system with 8 injection points and a window of 5 s, on four workers, took 111 s, against 41 s with 0.6.0 and 43 s with `copies: 2`
(one run each, on three busy cores). The factor grows with the number of workers.

**Details.**

- The answers to verify were cleared whenever the attempts in progress were invalidated, although their results still counted. Logged answers last until the search starts again.
- A new process reads earlier restarts from the log. It must do so before its verification begins, which would otherwise end at once as if it had caused them.
- A process that adopts cold starts makes its first start outside the overlay, which would discard the output of `prepare`.
- The watchdog's `stop` would end the services of the next worker on the machine, so that worker waits for it.
