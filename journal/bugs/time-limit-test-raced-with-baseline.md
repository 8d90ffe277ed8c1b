# A test of `--max-duration` passed only if the services were slow

- **Found by** a run of CI, in `TimeLimitTest.baselineOfServicesEndsWithTheDuration`.
- **How it showed.** The message on the unfinished runs without faults was missing, in 4 of 30 runs under load. All four were quick runs on a warm JVM. The verdict and the duration were right.
- **Cause.** The test relied on a window of ten minutes before the campaign. With several copies that window has [moved into the campaign](../fewer-windows.md), so only a start of over 3 s gave the message.
- **Fix.** The test sets `copies: 1`, which keeps the window before the campaign. `deferredWindowOfServicesEndsWithTheDuration` covers several copies. The product is unchanged.
