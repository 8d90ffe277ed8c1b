# `fault-sets DIR | head` did not end

Found by an independent model tester of 0.6.0.

**How it showed.** It kept formatting 108 million sets after its reader had left.

**Cause.** `PrintWriter` hides a failed write, and only the end of the command checked for one.

**Fix.** `fault-sets` and `experiments` check after each 1,024 lines.

**Test.** `LinePrinterTest`.

**Cost.** None.
