# Grouping findings into problems

## The problem

first-night-dubbo has 629 findings at k=3. Each is a true and distinct cause, but no team reads 629. A problem should be one place to change,
its change should remove all its findings, and its id should last, because people accept problems in a file.

## Keys that were compared

The first request has 457 findings. Of these, 113 say that no attempt of a call succeeded, and 342 that a call timed out while its handler
waited for another.

| key for the findings about calls | groups, first request | what goes wrong |
| --- | --- | --- |
| The call | 113 | Too many. |
| The caller, with timeouts apart from failures | 82 | A fallback removes both, so the second problem is no second change. |
| The callee | 92 for the failures alone | More replicas do not help against a lost message, so the findings stay. |
| The caller | 56 | With all requests the mesh has 70 such callers. |
| **The caller, and a pass-through service under its only caller** | **35** | An acceptance covers the pass-through service only while it is one. |

A smallest cover of the calls by callers and callees was not built: one new call could move every id.

The last rule was added because 70 was above the target of 60, so it deserves suspicion. Followed to its end, "a fallback further up removes
it too" leaves one useless problem at the gateway. It therefore applies only to a service with one required call, which has no partial
answer of its own, and only where its caller is told to add that fallback anyway. It needs every call of the system, so it applies to
meshes alone. With all requests first-night-dubbo has 43 problems.

## Does the change work?

Ten of the 43 were drawn at random. A script applied each one's sentence to the mesh, and ran a campaign at k=3 on the requests of that
problem's findings, from one to six of them. None of their 164 findings remained. All ten were about calls, which most of the 43 are; the
sentences of the other kinds have not been tested in this way.

## Compensations

A saga's step that fails is undone by a fallback, which then fails on purpose. The tracer followed the last failed step, so everything
below one saga step had one cause. It now passes a step that runs after a failure and fails although its own work succeeded. At k=1 the
first request of first-night-saga goes from 19 findings to 268, in 31 problems, and all 268 match a baseline of 0.2.0 by their former ids.
A compensation that itself fails is still a cause: no trace tells it from a fallback.

## Wrong guesses

- **An unknown effect was going to be an ordinary failure.** Accepting a service's errors would then have accepted a double charge behind
  the same call. Every effect that is not known to be harmless is now a failed check, with a problem of its own.
- **A fallback for one call was taken to cover its callee.** In a saga the failed call can be the compensation, while the step itself only
  times out. Every required call to the callee must now get the fallback.
