# A slow target command passed on retained state

**Found by** a model, as a limit of [the first fix](pass-rests-on-earlier-experiment.md).

**How it showed.** A fallback read the last known price from a module variable. With experiments of 1.1 s, the campaign passed.

**Cause.** No pass of over a second was repeated, because a repeat doubles its round.

**Fix.** A slow pass counts only from a new process. The first one in a used process is repeated, which also measures the start of a process. Then each experiment gets a new process at once, for ten times that duration or until one is quick.
The first answer cannot tell a slow experiment from a slow start. One of over 30 s is taken for a slow experiment, once.

**Rejected on paper.**

| option | why not |
| --- | --- |
| Repeat every slow pass | It doubles the campaign. |
| Never reuse a process after a slow first answer | A JVM that starts in 2 s and answers in 1 ms would start for each experiment. |
| Kill a used process after a second, and ask a new one | No round doubles, but a correct target would lose its cleanup in each experiment. |
| Time the start on an empty input | It misses a target that initializes on its first experiment. |

**Test.** `TargetEvidenceTest.slowPassThatRestsOnAnEarlierExperimentGivesNoPassingVerdict`, and `RetainedStateCheckTest`.
