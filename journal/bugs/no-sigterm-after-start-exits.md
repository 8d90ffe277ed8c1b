# Background processes got SIGKILL and no SIGTERM

Found by an independent model tester.

**How it showed.** With `start: a & b &`, or a service under `timeout`.

**Cause.** SIGTERM went only to the first group, and only while its leader lived.

**Fix.** Every process of the session gets it, and has 2 s to exit.

**Test.** `ProcessTreeTest.everyProcessOfTheSessionGetsSigterm`.

**Cost.** The end of every command scans the process table once.
