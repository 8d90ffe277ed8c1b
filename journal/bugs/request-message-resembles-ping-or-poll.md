# A request's ping, session setting or poll got no faults

- **Found by:** a model that read the code.
- **Symptom:** A defect in the handling of such a message passed.
- **Cause:** Only its content decided, and that equals a timer's.
- **Fix:** The baseline counts these messages in each run after the first. If Markov's inequality puts the probability that the idle rate explains them under 0.0001, that many are attempts of the request. They have their own names, so stored findings keep their numbers. In the reply to a writing poll, 0 differs from other counts.
- **Test:** `CommandCampaignIT`, `ExemptMessagesTest`, `CausedMessagesTest`, `BackgroundCommandTest`.
- **Cost and limits:** More points, and a second baseline. Messages of only some runs, and polls about as frequent as the request is long, still get no faults (`ProxyKnownIssuesTest`). Nor does a reading poll's reply that changes only in numbers, as that of a metrics poll does. Making every ping an attempt would make correct pools flaky.
