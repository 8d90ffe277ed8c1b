# All exits of a target command shared one id

- **Found by:** an independent model tester.
- **Symptom:** An accepted exception in one handler hid another in a second handler.
- **Cause:** An exit leaves no trace, so its cause was a constant.
- **Fix:** The cause names the services and calls of its faults.
- **Test:** `AcceptanceScopeTest.acceptedExitOfTheTargetDoesNotCoverOneUnderTheFaultsOfAnotherCall`.
- **Cost:** One exit that many calls trigger has many findings. Two exits under the same faults still share an id.
