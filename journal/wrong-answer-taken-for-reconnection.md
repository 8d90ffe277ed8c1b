# A wrong answer was excused as a reconnection

- **Found by** an independent model tester.
- **How it showed.** For 2 s after a Redis fault, requests got status 200 with the price 0, against `body_contains`. The verdict was PASS, with a warning.
- **Cause.** Every failed response was excused for 3 s after a fault that closes connections.
- **Fix.** A failure with a status of 2xx is no longer excused, unless responses also fail after idle time without any fault.
- **Test.** `LaterRequestsIT.aReconnectionExplainsAnErrorButNoWrongAnswer`.
- **Cost.** A service that reports a passing outage under status 200 now gets a finding.
