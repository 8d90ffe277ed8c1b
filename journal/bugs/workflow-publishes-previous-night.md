# The example workflow published the previous night

Found by an independent model tester of 0.6.0, from reading.

**How it showed.** After a night without a result, the summary and the artifact were those of the night before.

**Cause.** It published whatever `nights/latest` named.

**Fix.** It publishes only if that link has changed.

**Test.** Only actionlint has checked the file.
