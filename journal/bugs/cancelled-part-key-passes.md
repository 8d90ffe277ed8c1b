# The key of a cancelled part gave another mesh its verdict

- **Found by:** an independent model tester's history checker.
- **Symptom:** After `cancel`, `submit failing.json --key 'night#part-1'` printed the id of that part, and `wait` passed. The mesh never ran.
- **Cause:** A submission into a cancelled group was answered before its definition was compared with that of the campaign with its key.
- **Fix:** The comparison comes first.
- **Test:** `CampaignGroupTest.theKeyOfACancelledPartIsRefusedForAnotherTarget`.
