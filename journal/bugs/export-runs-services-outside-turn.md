# `export` ran the services during a worker's turn

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** a client on another machine ran `reset` for its traces, and deleted the rows of a running campaign, which ended as flaky.
- **Cause:** the reports started the registered target for every complete campaign, and only workers have turns.
- **Fix:** the reports run no command for a campaign whose machines took turns.
- **Test:** `ClusterTurnsIT`.
- **Cost:** those reports have no traces until `ldfi report` names the services.
