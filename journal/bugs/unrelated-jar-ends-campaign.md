# An unrelated jar ended a campaign, and failed the integration suite now and then

Found by the integration suite.

**How it showed.** `HttpMeshIT` exited with 2, because a temporary jar of the unit suite in `targets/target/surefire` had been deleted.

**Cause.** The start command named a jar, and every jar below that jar's directory counted as its code.

**Fix.** A jar loads only the jars beside it and those of its `Class-Path`.

**Test.** `BuildWatchTest.onlyAChangeToAnInputIsAnotherBuild`.

**Cost.** A jar that a program's own class loader finds in a subdirectory is seen only inside the directory of the services file or a named
one.
