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

## A rerun that misses its faults

Exit code 0 hid a defect that had moved to other replicas, and 3 would fail a correct fix for ever. One run cannot tell the two apart, but a search
of the finding's seed, request and size can, so ldfi runs that search. Embedded, it is a temporary campaign behind the same code as on a cluster.

## A request that no longer works

| option | result |
| --- | --- |
| Exit code 0 | A deleted user and a newly broken request give the same runs, so this passes a system that got worse. |
| A new finding with the empty set | Its acceptance expires, and can cover other defects with that cause. |
| Fail for one night | A repeated job turns green over an unchanged defect. |
| The old faults on a sampled request | A pass says nothing on a defect that depends on the request. |
| **Exit code 3 until the user declares the request obsolete** | Chosen. The id of that entry is a digest of the request, so no earlier acceptance has it. |

A request that the template cannot send needs no declaration. In both cases the nearest sampled request is searched before the finding is dropped.

## Carrying the findings

`result.json` is stored together with a pending `comparison.json`, which holds the baseline's open findings. Making `nightly.sh` wait
for the comparison was rejected: it would fix one script, and drop that night's own findings from the chain.
