# A secret in Base64 reached the output

- **Found by:** a model's review of the project's records.
- **Symptom:** A service that logs its `Authorization: Basic` header showed the value of `${env.NAME}` in the reports.
- **Cause:** Masks matched only the value and its escapes for URLs and JSON.
- **Fix:** A value of at least 8 bytes is also masked in hexadecimal, and in both alphabets of Base64 at each of the three offsets, as `${encoded.env.NAME}`. The character at each end that it shares with its neighbours stays.
- **What stays:** A service can apply any other function, such as compression, so no list is complete: for any mask, some reversible function gives a text that it leaves alone (`SecretsTest.valueIsMaskedAfterAnyReversibleTransformation`, an expected failure). Saved tokens are masked only as they are. A replay needs the services file and the attributes as written.
- **Cost:** Up to eight more patterns for each secret. A call whose name held such a form gets another name.
- **Test:** `SecretsTest.valueIsMaskedInBase64AndHexadecimalAfterAnyPrefix`.
