# One machine kept the turn, so no failure was confirmed

- **Found by** an independent model tester.
- **How it showed.** With `reset` and two machines, a campaign that `--max-duration` ended had no finding, although its first sets had failed.
- **Cause.** Only the other machine may confirm a failure, and it waited until the first held no experiment. The first always got its next lease at once.
- **Fix.** While a confirmation, or a control run before a verdict, awaits another live machine, a machine gets no further experiment but its own confirmations (`MachineTurns`).
- **Test.** `MachineTurnsTest.theMachineWithTheTurnYieldsItForTheConfirmationOfItsFailure`.
- **Cost.** The slots of a machine drain before each change of turn.
