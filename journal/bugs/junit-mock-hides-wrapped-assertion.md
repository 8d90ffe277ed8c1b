# A failed assertion was erased when its exception passed through a spy

Found by an independent model tester. It was a regression of the hooks in test libraries.

**How it showed.** An assertion failed in a stage of a future, and a fallback caught the `CompletionException`. The test passed if that exception had passed through a spy,
`thenAnswer`, `assertTimeout` or `allSatisfy`.

**Cause.** A catch block of a test library excused every error in the chain of causes, but a rethrow restored an error only if it was the thrown object itself.

**Fix.** `StateHooks` keeps the excused errors, and a throw restores those in its chain. The chain is read only after an error was excused, because the exception may be a mock.

**Test.** `EscapesTest.wrappedAssertionThatATestLibraryRethrowsFailsTheRun`.
