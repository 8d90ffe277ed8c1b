# A fault meets its call in any process

## The problem

Each process learns the names of calls from its own runs, but a fault goes to other workers, to a resume and to a replay. Their names can differ in a value
(a host name, a port, a date), in a mask, or in how racing calls are told apart.

## The options

| option | why not, or why |
| --- | --- |
| Store the learned rules in the campaign, and send them with each job. | A value that is constant in each process is learned by none. Stored findings have no rules. It changes the log format and the protocol. |
| Mask every value. | Calls for different items would share a name, and race for its numbers. |
| **The fault's id is enough.** | Chosen. It needs no new stored state, and works for the findings of earlier releases. |

## The design

- A name states how its racing calls differ: `.-replica0`, `.-header-range=DIGEST`, or the digest of the body. A process that gets such a fault adopts that rule (`CallNames`).
- A fault that has not fired, and that no subset of its set reaches, gets an alias: the one call of the same handler whose name differs in the fewest values
  (`CallAliases`). The set then runs again, and its evidence gets the fault's name back. In a tie each candidate is tried, and only a failure counts. A mask that merges calls leaves the set without an answer.
- An alias holds for one set. A shared one would save runs, but could redirect the fault of a fallback to the similar call before it.
- A new mask leaves a worker's earlier answers valid, since their faults fired. A new separation of racing calls does not, so its rule is [logged](logged-discoveries.md) for all workers, and the search starts again.
- Calls are separated by a field only after they have swapped, so calls in a stable order keep the names of earlier releases.

## What remains

- Workers that differ in a value each offer their own name, so one call can be tested under several.
- An alias is an inference. It is [refuted](bugs/alias-takes-similar-call.md) only if some process has seen that those values tell two calls apart.
