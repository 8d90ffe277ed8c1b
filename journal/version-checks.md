# What a version check proves

## Problem

Five false verdicts had one cause: "checked" meant that a worker with this name had once reported anything.

## Rule

A check is a run that passed with the campaign's version, on this start of the worker, in a target instance that started after the last resume.
The final verdict needs one checked member. It waits for each other one until that is checked, has another version than the chosen one, has failed three times
in a row, or hangs.

- **Starts.** The log now records a restart as a join, and a barrier accepts only the answer of the logged start. Checking this in the leader alone would have
  lost the exemption of late joiners, without which constant restarts withhold every verdict.
- **Resumes.** Clearing the checks is not enough, since an idle instance keeps the old code in memory and a paused worker delivers old results. Leases carry the
  number of resumes, and a report returns the number with which its instance started. Unloading the targets at each resume would have restarted all real
  services, and lost their verifications.
- **Hangs.** The timeout was about 11 s for fast experiments, which one stall exceeded. It is now at least 5 minutes, and 30 behind an experiment of a campaign that
  this leader has not measured. With `--target-version` a second build cannot change the verdict, so the minimum does not apply.

## Wrong guesses

- "A later failure ends a check." A failed verification then caused a control run, whose pass reset the failure count, and the campaign never ended.
- "A confirmation waits 5 minutes for any lost worker." That delayed a cluster on one machine, where the result states the limit anyway. It waits only for another machine.
- "Any lost worker of another machine may return." After an upgrade, those of the earlier release delayed each confirmation by 5 minutes.

## Cost

A resume costs each worker of a running campaign one control run. A broken worker runs three, not one, before the verdict leaves it out.
