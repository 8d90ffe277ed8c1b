# save rewrote decimal numbers

- **Found by** an independent model tester.
- **How it showed.** `1536360476.123456` became `1.536360476123456E9`, so the next step missed its defect.
- **Cause.** The number passed through a `double`.
- **Fix.** `StepClient.readField` copies the text of each number.
- **Test.** `StepClientTest`.
- **Cost.** None.
