# The largest `maxAttempts` of several Spring documents won

- **Found by:** an independent model tester.
- **Symptom:** An overridden or inactive value let an error pass. A `.properties` file with a profile section was dropped whole.
- **Cause:** Each document was applied alone, and `#---` was not known.
- **Fix:** Documents are merged in Spring's order.
- **Test:** `ConfigPrecedenceTest.springDocumentsOverrideOneAnotherInSpringsOrder`.
