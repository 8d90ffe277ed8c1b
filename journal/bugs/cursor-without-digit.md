# A long poll whose cursor has no digit was a finding

- **Found by:** a model that read the code.
- **Symptom:** `/events?since=kqzx` after `/events?since=start` was reported as a call without trace context.
- **Cause:** A changed value counted as a cursor only if it had a digit.
- **Failed first:** Taking every changed value for a cursor was undone. `/flags/load` then counted as the poll `/flags/wait`, and could pass untested. No rule on the two names can separate these cases.
- **Rejected on paper:** Requiring the value in the poll's previous response. A watch that returns a key, followed by a read of that key, meets that rule too.
- **Fix:** The next calls decide. One changed value counts as a cursor until the poll returns to its first value, as `/flags/wait` does at once. That invalidates the runs so far, and the other call is
  untraced from then on. A return after a lost connection or a restart proves nothing. Nor does one after a fault, if the value has advanced without faults.
- **Test:** `StandingCallsTest`. Its expected failure asked for a decision from two names, and is replaced by the same names sent through a proxy. On a Python system, the cursor passed and `/flags/load` was reported.
- **What stays:** A cursor that returns to its first value, such as the name of a state, and one in the first segment of a path, still count as other calls.
