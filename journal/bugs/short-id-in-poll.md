# A poll with a short or one-case id prevented a verdict

- **Found by:** a model that read the code.
- **Symptom:** The poll was never recognized as background traffic.
- **Cause:** The letters of such an id counted as a word.
- **Fix:** `IdTemplate` takes a token for an id if it never repeats in three idle messages that are otherwise equal. The text around it and its length must still match.
- **Test:** `VaryingPollTest`, `CommandCampaignIT`.
- **Cost and limits:** An idle watch lasts up to twice as long while unknown commands arrive. An id of 3 or 4 characters needs eight messages, since a poll may rotate through short words.
  A shorter one is not recognized (`ProxyKnownIssuesTest`): two letters have 676 values, so they repeat as words do.
  A poll that draws such ids sends the same bytes as one that rotates through country codes. Masking the word would then hide a request's read of another country.
