# A coverage gap that arrived after the verdict was ignored

Found by an independent model tester.

**How it showed.** A worker that was cut off saw a late retry. Its gap was logged after the verdict, and the export still gave a pass.

**Cause.** Only a discovery that restarts the search retracted a verdict. Gaps were read only when the campaign ended.

**Fix.** A new gap of an ended campaign is added to its notices, and makes it `untested`.

**Test.** `ReportAcceptanceTest.aLateGapRetractsTheVerdict`.
