# A secret was printed if its Base64 had line breaks

- **Found by:** a model tester of the masking of encoded secrets.
- **Symptom:** A service logged a key of 64 characters with `base64.encodebytes`, and the log excerpt had all of it, on two lines.
- **Cause:** Only the unbroken text was matched.
- **Fix:** In Base64 and hexadecimal, a line break may precede any character. It may be escaped for JSON or a URL, and the next line may be indented.
- **What stays:** A logger that puts a prefix, such as a timestamp, before each line of the value (`SecretsTest.encodedValueIsMaskedIfEachLineHasATimestamp`, an expected failure).
- **Test:** `SecretsTest.encodedValueIsMaskedAcrossLineBreaks`.
