# One flipped bit in the list of unconfirmed passes turned a finding into a pass

- **Found by:** an independent model tester.
- **Symptom:** The resumed campaign skipped the damaged line.
- **Cause:** The list had no checksum.
- **Fix:** As in [full-disk-gives-false-pass](full-disk-gives-false-pass.md).
- **Test:** The same.
- **Cost:** None beyond that.
