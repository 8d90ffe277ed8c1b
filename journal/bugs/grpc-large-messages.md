# A stream was cut only within its first MiB

- **Found by** an independent model tester.
- **How it showed.** PASS for a player that resumes at a wrong offset.
- **Cause.** Messages were counted in the recorded body, which ends at 1 MiB.
- **Fix.** They are counted as they pass. A last JSON line without a newline counts, and so do events whose lines end with a carriage return. A campaign cuts after up to 1,000 messages in place of 8, and a longer stream is a coverage gap.
- **Test.** `StreamCoverageTest.messagesAreCountedInTheWholeBody`, `ProtocolFaultsIT`.
- **Cost.** One experiment for each message of a long stream.
