# The last checks of 0.7.0

All ran side by side on one machine of 32 cores, at a load average of 130 to 370. That was too much: several results below show the load and not the system, and none was repeated on an idle machine.
The builds are from c42e701b to 24a8e7f2. Later commits undo two changes, of the JUnit library and of real services, and change the importer.

| check | result |
| --- | --- |
| The differential tests and two independent checkers, on new seeds | 20,188 cases agree, and none differs. 106 timed out, and 1,205 were skipped. |
| The fault test, seeds 1 to 6 | Each passes its 28 checks. |
| Standbys with three coordinators, and the embedded campaign | They pass. |
| Standbys with five coordinators | One check of 28 fails: a `status` command ended by SIGKILL after 3.5 s. The sender is unknown, and the kernel killed nothing for memory. Process ids were reused within minutes, so another test or ldfi may have signalled a stale one. |
| The tests on 2 cores, at 249908f3 | The unit tests pass in 39 minutes, and so do 80 of the 85 integration classes. The run was stopped before the other five and the later suites had ended. |
| The planted bugs | Eight are detected by their check. With `acknowledge-before-sync`, two coordinators noticed their lost entries and refused to vote, so `check_cluster_recovers` failed in place of the named check. |
| The corrected HTTP example at two faults | No pass. Sets with a fault in the fallback to `cdn` were flaky, probably because stalls had made that call appear. It was stopped after 27 minutes. |
| An independent history of clients, with an upgrade | No pass. Its harness ended the load at its own time limit. In the partial record, one `run --max-duration 60s` took 62 s. No other promise was broken there, in 3,489 counted results. |
| The same checker before that day's fixes, three seeds | It found only the key of a cancelled part, which is fixed. |

So `fault-tests/check-all` has not passed in full on this release, and neither has the history check.

Of the 291 reproductions, 274 exit with 0, two of them only run on 024066b1. `late-repair-without-call` still fails. `hash-routing-differs-by-copy` did not end within two hours. Five exited with 2 under that load: `websocket-reconnect-makes-set-flaky`,
`workers-share-state-despite-reset`, `resumed-parts-overrun-max-duration`, `full-disk-gives-false-pass` and `snapshot-stops-slow-follower`. Nine have [adapted copies](replaced-reproductions.md).
`junit-crash-leaks-bulkhead-permit` showed a regression, which [was undone](bugs/junit-finally-runs-after-crash.md).
