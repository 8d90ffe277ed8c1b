# With two entry services, the report blamed the wrong one

- **Found by** an independent model tester.
- **Symptom:** One problem told `shop` to handle a call of `auth`, and a diagnosis omitted the step that failed.
- **Cause:** All calls under the root had the empty service name, and steps were described only from the records of the proxies.
- **Fix:** The root span names the service of the first step, and a call from another service has that one in its cause. A step without a record is described from its template.
- **Test:** `EntryServicesIT`.
- **Cost:** Findings and problems in the service of a later step get new ids. The first one keeps its ids.
