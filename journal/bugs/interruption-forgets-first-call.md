# The calls of the very first request were forgotten, or matched by other calls

Found by two independent model testers.

**How it showed.** A defect behind a cache in a file passed after a resume or a restart of the worker. So did one behind a `POST` that later requests replace by
a `PUT`. Both should give a coverage gap.

**Cause.** The unmatched calls stayed in memory until the gap was logged, two windows later. They were also counted only by service.

**Fix.** They are logged from the second run on, until some process matches them, and are counted by service and method or command. After an interruption of the
first two runs, the resume starts on a filled cache, which the known issues cover.

**Test.** In `RetainedEvidenceIT`, `theCallsOfTheFirstRequestOutlastAnInterruption` and `aCallThatNoRestartRepeatsIsACoverageGap`.
