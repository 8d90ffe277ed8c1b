# A check that failed after a later request counted as a pass

- **Found by:** an independent model tester.
- **Symptom:** A system that lost money in every request but the first passed.
- **Cause:** Without `${run_id}`, a failure of a later request was excused if the check also failed with a fault-free response. A check of state does not read
  the response, so it was always excused.
- **Fix:** That excuse applies only once repeated requests without faults have failed the check too.
- **Test:** `PassEvidenceIT.aCheckWithoutARunIdAlsoFailsALaterRequest`.
- **Cost:** A check that counts all requests takes one more window at the start.
