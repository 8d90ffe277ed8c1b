# The messages of two subscribers swapped their numbers

- **Found by:** an independent model tester.
- **Symptom:** A defect in one subscriber of a Redis channel was flaky, and one of six replays failed.
- **Cause:** Both messages have equal bytes, so only their order named them.
- **Fix:** A subscription's instance is looked up. It enters the name as any header does that racing calls have swapped.
- **Test:** `SubscribersTest`.
- **Limits:** The candidates are the instances with a proxy, so subscribers with `proxy: false` still swap (an expected failure). So do those whose process is unknown.
