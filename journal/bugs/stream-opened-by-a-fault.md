# A stream that only a fault opens gave `missing-evidence`

- **Found by:** a model that read the code.
- **Symptom:** Its run never ended.
- **Cause:** Only runs without faults recognized standing calls.
- **Fix:** Any run does, unless a fault applies to the stream or below it, or a call of that name has ended before.
- **Test:** `RunBoundaryTest`.
- **Cost and limits:** The search starts again once for such a call.
