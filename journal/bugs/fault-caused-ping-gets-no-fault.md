# A ping or poll that only a fault causes got no faults

- **Found by:** a model's review of the project's records.
- **Symptom:** After a failed command, a service tested its connection with `PING`, or fell back on a key that it also polls. It failed if that message failed too, and the campaign passed with two faults.
- **Cause:** Only the runs without faults were tested for messages beyond the idle rate.
- **Fix:** `ExtraMessages` applies the same test to the runs of each passing fault set. If it finds messages, the set runs once more with them as attempts, such as `cache.0.tcp.ping.extra-1f0c@1`.
  The name holds a hash of the message's words, so a fault on it needs no learned count in a replay or on another worker, and shifts no stored number.
- **Rejected on paper:** Passing a set's counts on to its supersets. Where a further fault prevents the message, a timer's would become an attempt of some runs, and its fault would never fire.
  Naming only the command would let a frequent poll of another key take the fault.
- **Test:** `CommandCampaignIT.pingOrPollThatOnlyAFaultCausesGetsItsOwnFault` and its correct twin, `ExemptMessagesTest`.
- **Cost:** Such a set has its runs twice, but not its windows, and adds injection points. That includes the session settings of a driver that reconnects: a correct ioredis client had five of them, and passed two faults in 8 experiments.
- **What stays:** The test adds no runs, so it needs three, and more for a frequent poll. It finds nothing with `repeats: 1` or in a message of only the first request.

## Why a message of only some runs cannot get a fault

Take a system whose timer sends the message during a run, and one whose request sends the same bytes at that moment. The proxy sees no difference. If it faults neither, the second one's defect passes.
If it makes the message a point of the search, the first one has a fault that its next runs need not reach, and so no verdict. Only rates tell them apart, and a message that adds less than
the variation of the timer's rate needs unboundedly many runs. The expected failures of `ProxyKnownIssuesTest` stay for that, and the verdict prints `background-messages`.
