# A pin covered an equally named step of another service

Found by an independent model tester of 0.6.0.

**How it showed.** The accepted retry of the step `charge` in `orders` covered a new retry of the step `charge` in `gifts`.

**Cause.** A fault's key had only the name of its last step, which is unique only within an endpoint.

**Fix.** The key has the caller and the callee too (`CallLinks`): endpoints on a mesh, services otherwise. If no trace shows them, the name of the call that leads to the caller stands in.

**Test.** `PinnedSetsTest.stepWithThePinnedNameInAnotherEndpointIsWorseWithAnyUsers`, `stepWithThePinnedNameInAnotherServiceOfACommandIsWorse`.
