# Deep calls inside deep steps overflowed the stack

Found by an independent model tester.

**How it showed.** 99 calls, each inside 20 parallel steps, gave a `StackOverflowError` after the search.

**Cause.** `UnreachedSteps` and `MeshCalls` each had one recursion over calls and steps, as deep as their product.

**Fix.** Each collects a handler's calls first, and then follows them.

**Test.** `DeepNestingTest`.

**Cost.** None.
