# Parameters such as `user[password]` were not masked

Found by an independent model tester.

**How it showed.** The values of `user[password]` and `session.id` stood in the terminal and the reports.

**Cause.** A credential's name could have only word characters between its keyword and the `=`.

**Fix.** The name may also hold dots and brackets, plain or escaped.

**Test.** `SecretsTest.credentialIsMaskedWholeInEachSyntax`.

**Cost.** Harmless values such as that of `session.timeout` are masked too.
