# The name of a command target's call removed an injection point

- **Found by** an independent model tester.
- **How it showed.** PASS for a target whose call was named `chat.0.ws.send`.
- **Cause.** `InjectionPoints` applied the naming rules of the proxies to every target.
- **Fix.** They apply only under a root span with the group `(proxied)`, which runs on real services have.
- **Test.** `ProxiedPointsTest`.
- **Cost.** None.
