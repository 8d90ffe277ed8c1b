# A Latin-1 letter in a header was sent as a question mark

- **Found by** an independent model tester.
- **How it showed.** PASS for a request that was never sent.
- **Cause.** The JDK's client accepts such characters and writes ASCII.
- **Fix.** The value is refused with exit code 2.
- **Test.** `StepClientTest.headerValueThatIsNotAsciiIsRefused`.
- **Cost.** Such a value must be encoded, or sent in the path or body.
