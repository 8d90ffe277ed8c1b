# The pin of one flow excused the count of another

Found by an independent model tester of 0.6.0.

**How it showed.** Two flows shared an accepted double charge. With a triple charge both printed `1 worse`, and the night exited with 0.

**Cause.** One profile without an objection sufficed, and that of the other flow compared no count, since it had another request.

**Fix.** A profile stores its part, and covers only its flow. The profiles of the finding's own part decide.

**Test.** `PinnedCountsTest.pinOfAnotherFlowExcusesNoCount`.
