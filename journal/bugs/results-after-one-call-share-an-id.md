# An accepted clean failure of a command hid a wrong answer or a double charge

- **Found by:** a model, by reading the code.
- **Symptom:** "payment refused" and "shipped without payment" had one id, and a failed request got no final check.
- **Cause:** The cause held only the failed call.
- **Fix:** It holds the [client's result](../finding-ids.md) too, with the verdict of the final check.
- **Test:** `AcceptanceScopeTest`, in both searches.
- **Cost:** Finding and problem ids of commands change, and a result that names a user splits its finding.
