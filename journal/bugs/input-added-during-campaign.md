# A resume takes an input that was added during the campaign for output (open)

Found by an independent model tester.

**How it showed.** A Python target read `conf.d/*.json` at its start. A file was added while the campaign ran, and the resume passed. A new campaign found the defect. 0.3.0 has it too.

**Cause.** `BuildWatch.classifyUnpinnedFiles` takes each unpinned file that is older than the last stored result for output.

**Tried.** The first version compared with the time of the pin, and [never resumed over a target's own cache](own-cache-prevents-resume.md).
Telling the two apart needs the target to report the files that it writes, which the protocol lacks. That was not tried.

**Test.** `ChangingTargetTest.aCampaignDoesNotResumeOverAnInputThatWasAddedWhileItRan` is the expected failure.
