# A night with a smaller failing set resolved an unchanged defect

Suspected by an independent model tester.

**How it showed.** A finding of two faults needed only one for a night. The next night, at one fault, called it resolved.

**Cause.** The smaller set replaced the finding's, as the empty set did in
[failure-without-faults-resolves-finding](failure-without-faults-resolves-finding.md).

**Fix.** `masked_finding` holds the largest set of the chain, whatever the size of the smaller one.

**Test.** `EarlierFindingsTest.nightWithASmallerFailingSetDoesNotResolveTheLargerOne`.
