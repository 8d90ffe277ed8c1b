# A slow target command passed on retained state

**Found by** a model, as a limit of [the first fix](pass-rests-on-earlier-experiment.md).

**How it showed.** A fallback read the last known price from a module variable. With experiments of 1.1 s, the campaign passed.

**Cause.** No pass of over a second was repeated, because a repeat doubles its round.

**Fix.** A slow pass counts only from a new process. The first one in a used process is repeated, which also measures the start of a process. Then each experiment gets a new process at once, for ten times that duration or until one is quick.
The first answer cannot tell a slow experiment from a slow start. One of over 30 s is taken for a slow experiment, once.

**The first fix had two regressions,** which an independent model tester found. The start of the new process counted against the experiment's timeout, which gave a false finding; the timeout now grows by the quickest first
answer (`StartAllowanceTest`). That hid a real timeout, so only a repeat gets so much, and a new experiment gets the measured start. And a target that starts in 31 s was restarted for ten such starts, 447 s against 101 s. A first experiment that is still in the pipe after 10 s now shows a slow start.

**Cost.** One start of a process for each slow experiment, and one doubled round for each ten. The checkout example with plain evidence, two faults and 73 experiments on 20 workers, one run each, side by side on two cores:

| an experiment | before | after |
| --- | --- | --- |
| 36 s | 255 s | 258 s |
| 5 s | 38 s | 45 s |

The main job was not run. By the rule, its 280 s lie within the first 360 s, so it pays only the starts: about 2% for each second of a start. A longer campaign pays up to 36 s in each 400 s on each machine, and more if its machines repeat in different rounds. So
does one whose target needs over 10 s to start. `--experiment-delay` is outside the target, and costs nothing. A target that loads its fallback in 3 s, once in each process, took a tester 56 s against 11 s.

**Rejected on paper.**

| option | why not |
| --- | --- |
| Repeat every slow pass | It doubles the campaign. |
| Never reuse a process after a slow first answer | A JVM that starts in 2 s and answers in 1 ms would start for each experiment. |
| Kill a used process after a second, and ask a new one | No round doubles, but a correct target would lose its cleanup in each experiment. |
| Time the start on an empty input | It misses a target that initializes on its first experiment. |

**Test.** `TargetEvidenceTest.slowPassThatRestsOnAnEarlierExperimentGivesNoPassingVerdict`, and `RetainedStateCheckTest`.
