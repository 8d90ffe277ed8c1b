# A client without the registration wrote no output during an outage

- **Found by** an independent model tester.
- **Symptom:** It exited with 3, without result.json or junit.xml.
- **Cause:** The check for an advertised command asked the cluster outside the handler for an outage.
- **Fix:** One status serves that check and the slot count. Without it, `run` writes the outage and submits nothing.
- **Test:** `UnreachableClusterTest`.
- **Cost:** None.
