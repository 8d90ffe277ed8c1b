# A loop that ends on a counter never ended in `ldfi_plain.py`

Found by an independent model tester.

**How it showed.** A correct retry budget exhausted the memory, and got a finding.

**Cause.** A test read only the additions of the previous pass, of which the first has none.

**Fix.** It reads those of its own pass too. In the last pass both are equal.

**Test.** `PlainLibraryTest.aLoopEndsOnItsOwnAdditionsToACounter`.

**Cost.** None.
