# Failed syncs of `log/commit` were ignored

- **Found by:** an independent model tester.
- **Symptom:** Damage to an acknowledged entry was truncated as a torn write.
- **Cause:** `Scrubber` logged the failure at debug level.
- **Fix:** The failure stops the replica. Each start writes the mark to a new file and syncs it, since a repeated sync proves nothing after
  a failed one.
- **Test:** `BackgroundFailureTest`.
- **Cost:** Two syncs for each start of Ratis.
