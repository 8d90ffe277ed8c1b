# The virtual clock started at the real time

- **Found by:** an independent model tester.
- **Symptom:** With an idempotency key from the present second, 9 of 16 equal campaigns found a double charge. As a target command, a timestamp in a message gave `nondeterministic`.
- **Cause:** Each target read the real clocks for its virtual time 0.
- **Fix:** The seed selects the fraction of the second. A target command also has a fixed date.
- **Rejected on paper:** A fixed date in JUnit, or a whole minute. Tests create tokens and deadlines in fields and in `@BeforeEach`, with the real clock, and those would expire or not be valid yet.
- **What stays:** In JUnit, the second, minute and date are real. A defect that needs another fraction needs another seed. In a command, a time from a field of the test is later than the virtual one.
- **Test:** `EscapesTest.seedAloneSelectsTheFractionOfASecondAtWhichTheClocksStart`, `SimulationCommandTest.commandStartsItsClockAtAFixedDate`.
