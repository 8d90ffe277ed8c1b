# A secret with a line break was not masked in JSON

Found by an independent model tester.

**How it showed.** An environment value of short words with a line break or a tab between them appeared in the output.

**Cause.** The pattern knew JSON's numeric escapes, but not those of one letter.

**Fix.** It matches all five of those.

**Test.** `SecretsTest.valueWithAControlCharacterIsMaskedInJson`.
