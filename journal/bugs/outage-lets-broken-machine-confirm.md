# During an outage, a broken machine confirmed its own failure

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** a finding that did not replay, while the correct machine was paused for 20 s.
- **Cause:** the most independent worker was chosen among the present members.
- **Fix:** a degraded cluster also counts its missing workers, and assumes that one which has never joined is on another machine. A healthy one counts another machine for 5 minutes after its loss.
- **Test:** `BuildCheckTest.aBrokenMachineDoesNotConfirmItsFailureWhileAnotherIsMissing`.
- **Cost:** such confirmations wait.
