# An exit in only one window of a stateless system passes (open)

- **Found by:** an independent model tester.
- **Symptom:** A process exited once, in the window after a fault. The verdict was PASS, with a warning that names the exit.
- **Cause:** A `stateless` system does not restart before a window, so an earlier run of any set may be the cause. Five windows on new systems then refute the failure.
- **Considered, not implemented:** Making the sets of that window flaky would also hit correct sets whenever another set has a deterministic late exit. A restart before each window would only
  end the earlier runs before their exit shows, and remove the warning too. A sound fix needs a coverage gap that a later finding of the same exit withdraws, on any worker.
- **Test:** the expected failure `CoverageIT.exitInOnlyOneWindowOfAStatelessSystemIsNoPass`.
