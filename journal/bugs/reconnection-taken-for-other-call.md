# The reconnection of a subscription gave a false finding

- **Found by:** an independent model tester.
- **Symptom:** An event stream that reopened with `?since=1` was a call without trace context. A WebSocket that reconnected with its first request's context was rejected for ever.
- **Cause:** A standing call was known by its name with the query's values, and only standing calls could have an earlier context.
- **Fix:** Query values with a digit are no part of that name, and a WebSocket's handshake may have an earlier context. Dropping the whole query would confuse `/pods` with `/pods?watch=true`.
- **Test:** `VaryingPollTest.standingCallStaysOneWithAnotherCursor`, `RunBoundaryTest.webSocketReconnectsWithAnEarlierTraceContext`.
- **Limits:** Another call before the reconnection, as for a snapshot, still needs a trace context or `ignore`.
