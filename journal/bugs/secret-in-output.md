# Values from the environment were stored and printed

- **Found by** an independent model tester.
- **Symptom:** The value of `${env.NAME}` was in the verdict if the path of a health check held it, and in fault ids and reports if a service escaped it twice.
- **Cause:** `ServiceNaming.recordBypass` did not mask the path, and `Secrets` matched one level of escapes.
- **Fix:** The path is masked. A value is matched after up to three levels of escaping for URLs and JSON, in any order.
- **Test:** `SecretsTest`, `CredentialsIT`.
- **Cost:** A call name that held such a value changes.
