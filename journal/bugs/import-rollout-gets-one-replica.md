# The Service of an Argo Rollout had one replica

- **Found by:** a model's reading of [an earlier fix](import-primary-service-gets-all-replicas.md), and then reproduced.
- **Symptom:** In manifests from a live cluster, the crash of one of four pods was a false finding. The value was marked as assumed.
- **Cause:** The controller adds `rollouts-pod-template-hash` to the Service's selector, and a label that no template has was taken to select one pod.
- **Fix:** The stable or active Service of a Rollout that refers to the workload gets the Rollout's replicas, or its autoscaler's minimum.
- **Rejected:** Ignoring that label. The canary's Service has it too, and the Deployment's own count is not the Rollout's.
- **What stays:** A Rollout with its own template is listed as not imported, and its service keeps the traced replicas.
- **Test:** `TrafficSelectionTest.theStableServiceOfARolloutHasItsReplicas`.
