# Curly quotes stayed in the values of a requests file

- **Found by** an independent model tester.
- **Symptom:** `{"device": “tv”}` tested a request whose device had the quotes in it.
- **Cause:** Lines are read as YAML, in which quotes are optional and curly ones are text.
- **Fix:** An unquoted key or value that starts with a curly quote is refused, with its line. Replacing them would be a guess about the text.
- **Test:** `CurlyQuotesTest`.
- **Cost:** A value that is meant to start with one needs straight quotes around it.
