# A joining worker ran `prepare` during another's run

- **Found by** an independent model tester.
- **How it showed.** A correct system was flaky.
- **Cause.** A copy started before its process took the machine's lock.
- **Fix.** The lock is taken first.
- **Test.** `SharedDiscoveriesIT.noServiceOfAnotherWorkerRunsDuringATurn`.
- **Cost.** The workers of a machine start their first copies one after another.
