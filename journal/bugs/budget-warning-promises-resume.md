# A verdict promised a resume that did not happen

An independent model tester saw it once, and a model reproduced it.

**How it showed.** On services without a `build_id`, the warning said that a larger `--max-duration` resumes the campaign, which starts again.

**Cause.** The warning is built from the result, which does not know whether its target can resume.

**Fix.** It now says to repeat the command with a larger budget, which holds for every target.

**Test.** None; only the wording changed.
