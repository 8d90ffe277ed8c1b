# The largest `--audit` audited nothing

Found by an independent model tester.

**How it showed.** The campaign was complete with no audited set.

**Cause.** Three products and sums of the count overflowed an `int`.

**Fix.** The option is limited to 1,000,000. The sampler stops once fewer than one try in four gives a new set.

**Test.** `AuditCountTest`.

**Cost.** Larger values are refused.
