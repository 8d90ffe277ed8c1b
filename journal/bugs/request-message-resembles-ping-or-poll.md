# A request's ping, session setting or poll got no faults

- **Found by:** a model that read the code.
- **Symptom:** A defect in the handling of such a message passed.
- **Cause:** Only its content decided, and that equals a timer's.
- **Fix:** The baseline counts these messages in each run after the first. If Markov's inequality puts the probability that the idle rate explains them under 0.0001, that many are attempts of the request. They have their own names, so stored findings keep their numbers. In the reply to a writing poll, 0 differs from other counts.
  A reading poll's reply whose numbers change in 14 consecutive runs, and never in the idle system, is an attempt too.
- **Test:** `CommandCampaignIT`, `ExemptMessagesTest`, `CausedMessagesTest`, `BackgroundCommandTest`.
- **Cost and limits:** More points, and a second baseline. Messages of only some runs, and polls about as frequent as the request is long, still get no faults (`ProxyKnownIssuesTest`).
  Within one run, such a message equals a timer's in every byte, so the proxy cannot decide about it. If all were attempts, a fault would meet the timer's message in one run and none in the next,
  and correct pools would be flaky. Those that a fault always causes
  are [attempts of its set](fault-caused-ping-gets-no-fault.md).
