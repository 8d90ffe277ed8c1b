# The autoscaler of another environment raised the replicas

- **Found by:** an independent model tester.
- **Symptom:** A Deployment with one replica got the minimum of an autoscaler in a base directory.
- **Cause:** An autoscaler applied to each workload that may be in its namespace.
- **Fix:** It belongs to the workloads with its namespace, and then to those in its directory.
- **Test:** `ConfigPrecedenceTest.anAutoscalerBelongsToTheWorkloadOfItsOwnEnvironment`.
