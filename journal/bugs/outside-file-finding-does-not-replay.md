# A finding that needed a hidden file did not replay

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** `replay` printed `NOT REPRODUCED` directly after the campaign, because the campaign's baseline had left a cache file.
- **Cause:** the output directory had the hidden paths only in the text of a notice.
- **Fix:** they are the subject of the scope limit `hidden-files`. `replay` and `report` hide those that exist.
- **Test:** `ProcessChangeIT.aFindingThatNeedsAHiddenFileReplays`.
