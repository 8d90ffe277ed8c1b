# A user's name at the start of a key enters a finding id (open)

Found by an independent model tester.

**How it showed.** An accepted defect behind `GET alice:cart` was new when the next night sampled `bob`.

**Cause.** `TableNames` takes the text before the first colon for the table.

**Fix.** None yet. The prefix stays in the id, because without it an acceptance hides other defects. Masking the values of the request's attributes has not been
tried.

**Test.** `TableNamesTest.keysThatStartWithAUserNameHaveOneTable` is expected to fail.
