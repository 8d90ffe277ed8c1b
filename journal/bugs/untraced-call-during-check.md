# A call without trace context passes if it falls into a check that uses a proxy (open)

- **Found by:** an independent model tester. 0.3.0 has it too.
- **Symptom:** A call came 0.7 s after a fault, during a check of 1 s. The verdict was PASS.
- **Cause:** The calls of such a check have no trace context either, so `CheckRunner` pauses the idle watch for it.
- **Considered, not implemented:** Exempting only the calls that the check makes without faults gives a false finding if it reads more after a failure. A further window without any check
  would be sound, and doubles the windows of such a system.
- **Test:** the expected failure `HttpRepeatsIT.anUntracedCallDuringACheckThroughAProxyIsMissingEvidence`, and its control.
