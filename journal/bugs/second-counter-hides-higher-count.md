# A second exceeded counter, or another sample, hid a higher count

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A pin of 2 charges covered 5, once the run also sent a second email, which was accepted too. In an accepted failure it covered 5 after a request or a seed was added.
- **Cause:** A reason with a further clause matched no pinned template. The count in an accepted failure was compared only if the whole sample was equal.
- **Fix:** A pinned experiment without a matching template is compared clause by clause. The count in a failure is compared on the failure's pinned experiment, and on tonight's sets for each pinned seed and request.
- **Test:** `PinnedCountsTest.secondAcceptedCounterHidesNoHigherCount`, `.acceptedFailureAndAcceptedCounterDoNotCoverAHigherCountInThatFailure`.
