# Attempts in branches went to the same replica

- **Found by:** an independent model tester.
- **Symptom:** Two parallel charges passed although each replica deduplicated only in its own memory. A correct quorum read got a finding, and so did a retry after a branch that had caught its failure.
- **Cause:** Each branch copied its handler's rotation, which moved on only after a failed stage.
- **Fix:** The attempts that a branch makes before it sees any result count for the later branches and for the handler. The handler's behaviour determines them, so the search still predicts the replicas.
- **What failed:** A branch that `crash-before` prevents made no attempt, so the later ones moved to other replicas, and the search lost its predictions. Such a branch now runs once in a pass that does not count. For the same reason an attempt
  counts only for attempts that start no earlier. An offset by the branch's index was rejected on paper: it moves calls of different services, and sends `runParallel(read, other, read)` to one of two replicas.
- **The first fix broke two retries,** as an independent model tester showed. It counted a delayed attempt that had shared a replica, and it held a service still through failed branches that had called it indirectly. The rotation now takes the
  numbers that the attempts had, and skips only the replica that has failed. A bulkhead no longer hides an attempt, since a rejection ends the predictions anyway.
- **Open:** An attempt after the test of an attribute or a breaker does not count (`parallelAttemptsAfterATestGoToSuccessiveReplicas`, an expected failure). A sibling's replica would depend on a result that it has not seen, so such tests would lose their predictions.
- **Open:** After a failed direct attempt, retries in branches that first call another service stay on one replica (`indirectRetriesAfterADirectFailureGoToSuccessiveReplicas`, an expected failure). No fix was tried.
- **Cost:** Findings and `replay` sets can name other replicas than before. A stage whose branches must all succeed now meets every replica, so retrying it whole no longer avoids a crashed one.
- **Test:** In `CallContextTest`, `eachAttemptGoesToTheNextReplica` and `crashBeforeABranchKeepsThePredictions`. `RandomProgramsTest` passed with 100 seeds.
