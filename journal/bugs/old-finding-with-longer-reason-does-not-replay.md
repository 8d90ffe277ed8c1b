# A finding of 0.1.0 on real services did not replay

Found by an independent model tester.

**How it showed.** `crash:license.0` on examples/http still gave status 500, and `replay` said NOT REPRODUCED.

**Cause.** Today's reason adds "; only one replica of license was tried". `ReplayCommand` allowed only the addition of a failed check.

**Fix.** Any addition after "; " is allowed.

**Test.** `ReplayReasonTest`.
