# A failed soft assertion was lost if an exception preceded `assertAll`

Found by an independent model tester. It was a regression of the hooks in test libraries.

**How it showed.** A soft assertion of AssertJ failed, the next line threw, and the caller's fallback took the error. The test passed.

**Cause.** AssertJ's catch block excused the error, although it only postpones it.

**Fix.** An error counts from the time when AssertJ collects it until the collected errors are read, as by `assertAll`, which throws a new one.

**Rejected.** Excusing nothing in that catch block would keep the error even when `assertThrows` expects the one of `assertAll`.

**TestNG.** Its `SoftAssert` lost errors in the same way, and has the same two hooks now. The soft assertions of other libraries were not tested.

**Test.** `EscapesTest.softAssertionFailsTheRunWithoutAssertAll`, `.softAssertionOfTestNgFailsTheRunUnlessItsErrorIsExpected`.
