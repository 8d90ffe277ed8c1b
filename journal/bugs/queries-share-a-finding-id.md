# Defects behind different queries share a finding id (open)

- **Found by:** a model that followed a lead.
- **Symptom:** Defects behind `SELECT`s of two tables, with the same wrong response, get one id. Accepting one hides the other.
- **Cause:** A command is named by its keyword, and an id leaves out the attempt's number, so that retries share it.
- **Options:** None was built. A digest of the words in every name would change each stored fault id on a database. A digest in the finding's id alone needs a new field in the evidence.
- **Test:** `ProxyKnownIssuesTest.queriesOfDifferentTablesHaveDifferentNames`, an expected failure.
