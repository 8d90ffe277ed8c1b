# A backup of format 1 with a wrong position was restored

- **Found by:** an independent model tester.
- **Symptom:** A flipped bit in its index or term was accepted.
- **Cause:** Format 1 has a digest of the snapshot only.
- **Fix:** The position is compared with the applied index and the leaderships in the snapshot.
- **Test:** `RestoreGuardsIT.aBackupOfFormatOneWithAFlippedBitInItsIndexIsRefused`.
- **Cost:** None.
- **Notes:** Nothing in the file bounds the term from above, and a term that is too high is safe in Raft. An index may be too high by the
  number of terms without a recorded leadership. Neither changes a campaign.
