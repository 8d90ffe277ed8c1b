# One night with a failure without faults resolved an unchanged defect

Found by an independent model tester.

**How it showed.** A callee was too slow for one night. The next night, on the original mesh, called the finding of that callee's crash resolved, and exited
with 0.

**Cause.** The failure without faults had the same cause, so its empty set replaced the finding's. A rerun of the empty set passes and reaches all its faults.

**Fix.** A rerun without faults never stands for a finding that needs one. The same replacement happened if the night sampled the request; there the comparison
keeps the earlier record as `masked_finding`, and resolves the finding only if both are resolved.

**Test.** `EarlierFindingsTest.nightWithAFailureWithoutFaultsDoesNotResolveTheFindingOfItsCause`.
