# A short secret after an escape was not masked

Found by an independent model tester.

**How it showed.** `%22hunter2%22` kept the value of a `${env.NAME}` variable.

**Cause.** A value under 8 characters is masked only as a whole word, and the last digit of the escape counted as part of that word.

**Fix.** The end of an escape for a URL or JSON starts a word.

**Test.** `SecretsTest.shortValueIsMaskedAfterAnEscape`.

**Cost.** A call whose name held such a value has another name.
