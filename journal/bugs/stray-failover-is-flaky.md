# A stray failover made a correct system flaky (partly open)

Found in a rerun of the corrected HTTP example at two faults, on a busy machine.

**How it showed.** Two pairs of `crash:license.1` and an unrelated fault "did not fire".

**Cause.** One run of the unrelated fault had sent its call to the second replica. Only a retry with a higher number counted as stray, and an attempt that never reaches a proxy takes no number.
So that crash had to fire. This was inferred from the sets that the search ran, and then reproduced by the test.

**Fix.** A call is also stray if the baseline and another run of the same set send it to one other replica.

**What stays open.** The rerun with this fix, at a load average of about 70 on 32 cores, still had two flaky pairs. In one, `crash:license.2` did not fire, as if a retry had skipped a replica; the
baseline has no retry to compare it with. In the other, the request failed once under errors in two of its three attempts. The likely cause of those
attempts was a [race in the example](fault-on-closed-upstream.md). Without it, the example passed at two faults, in 18 minutes on three busy cores. A retry that skips a replica is still taken for a reliable call.

**Test.** `PassEvidenceIT.theCrashOfAReplicaThatOnlyAStrayFailoverCalledPasses`. `theCrashOfAReplicaThatARetryCalledOnlyOnceIsNotFlaky` is expected to fail.

**Cost.** Like the fault of a stray retry, the crash of such a replica passes without having fired.

**Why the rest has no safe fix.** One caller skips a replica because an attempt timed out before it reached a proxy. Another sends one retry in many to that replica by design, and fails if it is down.
The proxies record the same runs for both. A pass without the crash having fired is false for the second, and no number of further runs bounds how rarely it chooses that replica.
