# A saved token was printed in the name of a first request's call

Found by an independent model tester.

**How it showed.** The first login called `PUT /grants/TOKEN` before it returned that token. The plain token reached the terminal, the reports and the log.

**Cause.** The call is named before the step saves the token, and [its name was never masked](first-request-id-unmasked.md).

**Fix.** That of the other bug: the name gets its mask before any answer uses it. The reproduction leaks nothing.

**Test.** `CoverageIT.generatedIdInACallOfOnlyTheFirstRequestIsMasked` shows the mask; it does not search the output for the token.

**Recurrence.** [Logging the first request's calls](interruption-forgets-first-call.md) put the unmasked name into the log again. It now holds a hash of the name, as
`RetainedEvidenceIT.theCallsOfTheFirstRequestOutlastAnInterruption` checks.
