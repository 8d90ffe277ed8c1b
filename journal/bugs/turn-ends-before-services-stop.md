# Another machine gets the turn while services are still stopping (open)

- **Found by** an independent model tester who read the code.
- **How it showed.** In the simulation, another machine ran the target before the first had learned of a cancellation. No wrong verdict has been shown.
- **Cause.** The leader releases all leases when a campaign ends or its search starts again. The worker stops its services afterwards, and does not report that.
- **Open.** A fix needs polls that name the targets that are stopping. It was not tried.
- **Test.** `ReportAcceptanceTest.aMachineKeepsTheTurnUntilItHasStoppedTheServicesOfACancelledCampaign`, an expected failure.
