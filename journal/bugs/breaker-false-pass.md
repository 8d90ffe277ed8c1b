# A false promise passed an audit that a few seconds more would have refuted

Found by an independent model tester.

**How it showed.** A target command with a Resilience4j circuit breaker left the breaker out of its `state` promise. The inferred search was
complete with 2 findings, where the whole-run search has 3. `--audit 1000` found the third.

**Cause.** The audit had a fixed size, chosen for experiments of 36 s. These took milliseconds.

**Fix.** `AuditBudget` converts one minute into a number of experiments, once, from the median of the elapsed times. Those times are part of the
logged results, so every coordinator and every replay gets the same number, and the log needs no further command. `PassingSets` lists every set
if they fit, and otherwise a sixth of the number is sampled.

Handing such a target to the whole-run search would be as sound and shorter. It was rejected because the campaign would lose its lineage, and with it
`formula` and the warm start.

**Test.** `AuditExtensionTest`.

**Cost.** A campaign on a quick target command takes up to a minute longer, and its number of experiments can depend on the machine. `--audit N` fixes it.
