# The calls of the very first request were forgotten, or matched by other calls

Found by three independent model testers, and by a model that fixed another bug.

**How it showed.** A defect behind a cache in a file passed after a resume, after a restart of the worker, or if a background poll met the first run. So did one
behind a `POST` that later requests replace by a `PUT`, and one behind a cache that the second miss fills. Each should give a coverage gap.

**Cause.** The unmatched calls stayed in memory until the gap was logged, two windows later. A first run that a discovery made void was not recorded at all. The
calls were counted only by service, and any later run matched them.

**Fix.** They are recorded and logged as soon as the first request has settled, and counted by service and method or command. Once a run has lacked them, only a
later run matches them, in any process. A first fix logged them only after the second run, and a tester interrupted the first check. After an interruption of
the request that fills the cache, the resume starts on a filled one, which the known issues cover.

**Test.** In `RetainedEvidenceIT`, `theCallsOfTheFirstRequestOutlastAnInterruption` and `aCallThatNoRestartRepeatsIsACoverageGap`.
