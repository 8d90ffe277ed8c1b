# A discovery after the verdict left a PASS in place

- **Found by** a model that read the code, and an independent model tester.
- **How it showed.** A worker behind a partition saw a set fail. Its report came after the verdict, and `export` still printed PASS.
- **Cause.** A discovery could only restart a running search, and it made the result that followed it outdated.
- **Fix.** It retracts the verdict, as a late result does. A campaign that can be resumed loses only its `complete_up_to`.
- **Test.** `ReportAcceptanceTest.aLateDiscoveryThatInvalidatesAResultRetractsTheVerdict`.
- **Cost.** A retracted campaign must be submitted again.
