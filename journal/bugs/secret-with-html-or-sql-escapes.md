# A secret with the escapes of HTML or SQL reached the reports

- **Found by:** an independent model tester.
- **Symptom:** An error page held a password with `&#x27;`, a driver's message with `''`, and Python's `repr` with `\xc3`. A gRPC status held the decoded value of a `bytes` field.
- **Cause:** Only the escapes of URLs and JSON were matched, and no decoded form.
- **Fix:** Each special character also matches any character reference and its hexadecimal or octal bytes, and a quote its forms in SQL, CSV and a shell. A value that is the Base64 of a text is masked decoded too.
- **What stays:** A decoded value that is no UTF-8.
- **Test:** `SecretsTest.valueIsMaskedWithTheEscapesOfHtmlSqlAShellAndC`, `.textThatAValueEncodesInBase64IsMasked`.
