# The flush of every tenth request got no faults

- **Found by:** an independent model tester. 0.3.0 has it too.
- **Symptom:** A defect in the flush of a batch passed for batches of 7, 10 and 16 requests.
- **Cause:** Only runs without faults could show a rare call. In these systems each flush fell into a repeat with a fault.
- **Fix:** If the passing runs of one set differ in the calls that the baseline lacks, `RepeatedCallCheck` sends its 128 requests without faults. Those decide, as before.
- **Stateless systems:** The check runs there too. At first the fault then fired in none of 132 runs: the long baseline had run on used processes, so its index of the flush did not count from a start. It now begins with a restart.
- **Test:** `CoverageIT.callThatOnlyARepeatWithAFaultShowsGetsItsOwnFault`.
- **Cost:** One restart and 128 requests, once for each request of such a system. Not measured.
- **Side effect:** Another independent model tester found that those requests also reveal calls that 1 to 2% of the requests make at random. Such a correct system used to pass
  with that call untested, and can now be [flaky](sampled-call.md). The fix stays, since a false pass is worse.
