# Reruns of a baseline's findings

## Problem

A finding outside tonight's scope runs again. That rerun decides the exit code, so it must be as trustworthy as a campaign's own run.

## Where it runs

| option | result |
| --- | --- |
| On the client | Kept for meshes and embedded campaigns. The client of a cluster may lack the target, or have another build. |
| As guesses of the warm start | Rejected: guesses must be within the scope, and only the guarded search takes them. |
| A new call and log entry | Rejected: it needs its own leases, confirmation and version checks. |
| A whole-run campaign on one seed and request, whose filter is the old set | Chosen for registered targets. It costs up to 2^k experiments and one entry in the cluster's list for each finding. |

## A rerun without an answer

Exit code 0 would hide a defect that now hangs the target, and 1 would claim a failure that no run showed. It is 3.

A rerun that passes without reaching its faults leaves the finding `unknown` with exit code 0. A correct fix can remove the faulted
call, and the old request may never be sampled again, so a failure there could last for ever.

## Carrying the findings

`result.json` is stored together with a pending `comparison.json`, which holds the baseline's open findings. Making `nightly.sh` wait
for the comparison was rejected: it would fix one script, and drop that night's own findings from the chain.
