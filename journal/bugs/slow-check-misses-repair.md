# A slow check missed a repair within the window

- **Found by:** a model, after `PassEvidenceIT` had failed once on an overloaded machine. That this caused that failure is inferred.
- **Symptom:** A correct system got a finding, although its state was repaired within `late_window_ms`.
- **Cause:** The repeats of a failed check stopped when one ended after the window, even if it had read the state at the window's start.
- **Fix:** The last repeat begins at the end of the window.
- **Test:** `PassEvidenceIT.aSlowCheckIsRepeatedAtTheEndOfTheWindow`.
- **Cost:** At most one more check for a run that fails it.
