# Steps after an expected 404 never ran

- **Found by** an independent model tester.
- **How it showed.** PASS although the second step was never sent.
- **Cause.** Any status from 400 on ended the request, also without faults.
- **Fix.** The steps go on after a status that the step also has without faults.
- **Test.** `CoverageIT.stepAfterAnExpectedErrorIsSent`.
- **Cost.** Such requests now send their later steps.
