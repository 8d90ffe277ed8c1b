# The reconnection of a subscription gave a false finding

- **Found by:** an independent model tester.
- **Symptom:** An event stream that reopened with `?since=1` was a call without trace context. A WebSocket that reconnected with its first request's context was rejected for ever.
- **Cause:** A standing call was known by its name with the query's values, and only standing calls could have an earlier context.
- **Fix:** A WebSocket's handshake may have an earlier context. The case of the cursor is open.
- **What failed:** Masking query values with a digit let that system pass. But it also took a request's untraced `/flags?wait=0` for the long poll `/flags?wait=20`, which gave a false pass. It was undone.
- **Test:** `ProxyKnownIssuesTest` (an expected failure), `RunBoundaryTest.webSocketReconnectsWithAnEarlierTraceContext`.
- **Limits:** Another call before the reconnection, as for a snapshot, is [a coverage gap](snapshot-before-reconnection.md).
