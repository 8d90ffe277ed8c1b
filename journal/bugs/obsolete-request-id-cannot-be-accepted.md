# `ldfi accept` refused the id of an obsolete request

Found by an independent model tester of 0.6.0.

**How it showed.** The report asked for that id. `accept` called it unknown, and with an entry written by hand the check for pins in CI asked for `accept`. The command also refused a prefix of a problem id, replaced a symbolic link, and exited with 4 for a missing directory.

**Cause.** The command knew only the ids of failing findings and of problems.

**Fix.** `AcceptableIds` lists every id that a report offers. A request gets an empty pin, which satisfies the check. That check runs before the campaign, and cannot tell a request's id from a finding's, so an entry written by hand still needs one `accept`.

**Test.** `AcceptCommandTest`.
