# SQL values reached the reports when ldfi misread a comment

Found by an independent model tester. The line feed right after `--` was found while fixing it.

**How it showed.** After MySQL's `balance--3`, a string with a line feed left the later strings unmasked. Values also stayed after a `*/` in a string of an executable comment, in
`TRIM(@select FROM "value")`, on the line after an empty `--` comment, after a PostgreSQL comment that ends with a carriage return, and in a dollar quote with a tag outside ASCII.

**Cause.** The tokens of `SqlQuoting` differed from those of the servers in these forms.

**Fix.** The tokens cover them. Two hyphens that are operators get a space between them, and a carriage return that ends a comment becomes a line feed.

**Test.** `StatementsTest.noStringOfADialectIsKept`.

**Cost.** The statement of such a command changes, so its accepted finding must be accepted again.

**Later: an unpaired quote in an executable comment.** A server skips `/*!99999 it's */` for its version, and ldfi cannot know whether it does. If the comment can end in two places, the statement is now cut off before it.
