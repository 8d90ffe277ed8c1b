# Another worker's idle copy hid a defect

- **Found by** an independent model tester.
- **How it showed.** PASS, because the outbox relay of an idle copy sent the mail that the tested copy had lost.
- **Cause.** Workers took turns on runs, but left their services running.
- **Fix.** If only one copy may run, a worker stops its services before it ends its turn.
- **Test.** `SharedDiscoveriesIT.noServiceOfAnotherWorkerRunsDuringATurn`.
- **Cost.** Up to one more start for each experiment.
