# A resume took an input that was added during the campaign for output

Found by an independent model tester.

**How it showed.** A Python target read `conf.d/*.json` at its start. A file was added while the campaign ran, and the resume passed. A new campaign found the defect. 0.3.0 has it too.

**Cause.** Each unpinned file that was older than the last stored result counted as output.

**Tried.** The first version compared with the time of the pin, and [never resumed over a target's own cache](own-cache-prevents-resume.md).

**Fix.** [A resume needs a version that the user declares](data-file-outside-the-build.md), and read files are no longer classified.

**Test.** `ChangingTargetTest.aCampaignDoesNotResumeOverAnInputThatWasAddedWhileItRan`.
