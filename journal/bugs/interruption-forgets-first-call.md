# The calls of the very first request were forgotten, or matched by other calls

Found by two independent model testers, and by a model that fixed another bug.

**How it showed.** A defect behind a cache in a file passed after a resume or a restart of the worker. So did one behind a `POST` that later requests replace by
a `PUT`, and one behind a cache that the second miss fills. Each should give a coverage gap.

**Cause.** The unmatched calls stayed in memory until the gap was logged, two windows later. They were counted only by service, and any later run matched them.

**Fix.** They are logged as soon as a run lacks them, and only a run after that one matches them, in any process. They are counted by service and method or
command. After an interruption before that run, the resume starts on a filled cache, which the known issues cover.

**Test.** In `RetainedEvidenceIT`, `theCallsOfTheFirstRequestOutlastAnInterruption` and `aCallThatNoRestartRepeatsIsACoverageGap`.
