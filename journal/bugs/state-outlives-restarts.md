# State outside the scratch directory hid a call (partly open)

- **Found by** a model that read the code.
- **How it showed.** A service cached its first reply in a file. No later run made that call, so nothing tested it, and no coverage gap said so.
- **Cause.** ldfi assumed that a restart restores the first request. The crash of a single instance counts as fired without a call, and a baseline that is recorded again lacks the call altogether.
- **Fix.** `FirstStartCalls` keeps the calls of the very first run. If three restarts and a long baseline make fewer calls to a service, that is a coverage gap.
- **Test.** `RetainedEvidenceIT.aCallThatNoRestartRepeatsIsACoverageGap`.
- **Cost.** At most one restart for each request whose first run differs, unless that restart lacks the call.
- **Later.** Cold starts now test the files that change no call; journal/state-outside-scratch.md has the design and what stays open.
