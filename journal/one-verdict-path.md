# One verdict path

## The problem

An embedded run on real services had a second path to its verdict. The CLI polled the target, deleted the log to start a search again, ran the
check for interference between copies, and then overwrote the verdict that the log had issued. A cluster never made that check. Whether a gap
prevented a verdict depended on a prefix of an English sentence, which five places tested.

## The design

- The target logs restarts and gaps in both modes. `Verdicts.applyGaps` is the only rule by which a gap withdraws a complete size.
- The check is a **verification**. A report says that its worker has unverified answers. When the search or its time is over, the leader leases a
  verification to each such worker. If one is missing at the end, the state machine opens a gap. If the process is gone, it states a scope limit.
- Remarks have a kind, and an unreached fault has a flag. Prefixes are read only when records before format 5 are decoded.
- `exhaustive` and the reruns of earlier findings have no log. They get an in-memory context, so the target has one mode.

| option | why not |
| --- | --- |
| Verify as ordinary audit experiments | The check stops all other copies of one process, so it cannot overlap other tasks or move to another worker. |
| Verify after every few answers | Each time costs a restart of all copies. |
| Keep the check in the CLI | `submit` leaves no client behind. |

No option was timed.

## What failed

The first version waited for the exact start of the worker that had the answers. Membership does not change when a worker restarts on its machine,
so the campaign waited forever, as every embedded resume would have. The simulation found it. Any start of that worker now gets the lease.

## Cost

On a cluster, each worker with several undeclared copies repeats up to 16 experiments before the verdict. A campaign of `submit` whose
`--max-duration` ends has no time for that, and so no complete size on such services.

## A stall that it exposed

A reply that told a worker of a restart could also lease it a task of the new search. The leader then counted the deltas of the old search as held, so the lease
waited forever. Other workers can copy such a task; the only worker of an embedded run cannot. `CommandCampaignIT` showed it with racing commands.
