# An entry without a pin accepted whatever a further part found

Found by an independent model tester of 0.6.0, from reading.

**How it showed.** If only another part of the baseline had the finding, a part pinned it at its first use.

**Cause.** Pins were created only from the part's own baseline.

**Fix.** `BaselinePins` falls back to the findings of all parts.

**Test.** `PinnedSetsTest.entryWithoutAPinIsPinnedFromAllPartsOfTheBaseline`.
