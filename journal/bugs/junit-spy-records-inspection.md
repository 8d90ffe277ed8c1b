# A captured spy failed `verifyNoMoreInteractions`

Found by an independent model tester.

**How it showed.** A correct test with a spied list had findings.

**Cause.** ldfi reads the collections and breakers that a handler captures through their methods, and Mockito recorded those calls.

**Fix.** The hook in Mockito's handler sends a call of ldfi's own straight to the real method.

**Test.** `EscapesTest.capturedSpyRecordsOnlyTheCallsOfHandlers`.
