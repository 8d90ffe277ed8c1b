# A rule on 30 optional steps never completed one fault

Found by an independent model tester.

**How it showed.** 43,389 experiments, and then `limit-exceeded`, where there are 64 single faults.

**Cause.** The bounds let one crash refuse any subset of the calls. Probes observed each such history, and each revealed more.

**Fix.** If one rule has 1,000 more hypotheses than there are fault sets, the job is abandoned, and listings find the witnesses. They follow real faults only.

**Test.** `WorkLimitTest.ruleOnManyOptionalStepsEqualsTheOracle`.

**Cost.** The limit grows with the number of sets: that mesh takes 209 experiments for two faults, and 7,884 for three. Listings use no probes, so they can take more rounds.
