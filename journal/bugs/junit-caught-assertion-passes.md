# A failed `verify`, or an assertion under `assertDoesNotThrow`, was lost in a future

Found by an independent model tester.

**How it showed.** A stage's `exceptionally` swallowed the error, and a double charge passed.

**Cause.** Only three libraries had a hook on their throws. Any enclosing assertion on the stack excused an error, even if the error never reached it.

**Fix.** Mockito, and each class of a library that names an assertion, have the hook. An error is excused only when a catch block of an assertion library gets it, or a library's catch block that names its type.

**Rejected.** A hook in the constructor of `AssertionError` would fail `thenThrow(new AssertionError())`, whose error may never be thrown.

**Test.** `EscapesTest.wrappedOrCaughtAssertionFailsTheRun`, `.assertionThatAnotherOneExpectsIsNoFailure`.
