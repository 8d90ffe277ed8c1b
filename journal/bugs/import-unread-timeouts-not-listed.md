# Some timeouts were neither imported nor listed

- **Found by:** an independent model tester.
- **Symptom:** A default time limiter and `max_stream_duration` let a delay of 10 s pass.
- **Cause:** The import had a list of known omissions.
- **Fix:** Both are imported. Each value records whether it was read, and all others are listed.
- **Test:** `ConfigPrecedenceTest.anEnvoyRouteIsSelectedByItsMatchAndItsUnreadKeysAreListed`.
