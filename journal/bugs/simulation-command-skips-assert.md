# `assert` was off in a simulation that ran as a command

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A method that failed in JUnit passed under `ldfi run`.
- **Cause:** Surefire passes `-ea`, and the documented command does not.
- **Fix:** `SimulationCommand` enables assertions before it loads the class.
- **Test:** `SimulationCommandTest.commandEnablesTheAssertStatement`.
