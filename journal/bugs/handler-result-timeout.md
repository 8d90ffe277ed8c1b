# `ldfi_plain.py` lost the response `timeout`

Found by an independent model tester.

**How it showed.** A handler passed on the result of its own call, its caller waited in vain, and a correct system got a finding.

**Cause.** That text was also the marker for no response.

**Fix.** The marker is `None`.

**Test.** `PlainLibraryTest.aHandlerMayRespondWithTheResultTimeout`.

**Cost.** None.

**What failed.** The first test asserted the exit code of `inject`, which is 0 for a failed run too, and so passed without the fix.
