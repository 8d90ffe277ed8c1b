# The finder lost findings, and made correct services flaky

Found in reruns of the earlier workloads.

**How it showed.** The corrected HTTP example ended as flaky at two faults: `error:license.post.acquire@2` "did not fire". A shop with a defect behind two fallbacks got no finding,
although five of its sets had failed. Both searches also started again.

**Cause.** The finder runs arbitrary subsets of a failing set, such as the fault of a retry alone. Since a pass needs each fault to fire, that subset was flaky. That ended the check of
minimality and prevented a verdict. The target also took the missing call for a rare one, or after a resume for a changed system, and discarded all results.

**Fix.** The finder's runs have the purpose `pack`. If all runs of one passed and only lacked a call, the finder takes it for a pass, and the target invalidates nothing
(`Target.runTentative`). No size relies on such a result: it is flaky as soon as the enumerator needs it.

**Test.** `FinderTest.faultsThatTheFindersSetsDoNotReachLeaveTheAnswerOnRealServicesExact` and `aSetOfTheFinderWhoseFaultDidNotFireIsFlakyOnceItsSizeNeedsIt`;
`HttpRepeatsIT.onlyARequiredSetWithoutItsCallInvalidatesAResumedSearch`.

**Cost.** None measured. `ldfi experiments` lists such a set as missing evidence.
