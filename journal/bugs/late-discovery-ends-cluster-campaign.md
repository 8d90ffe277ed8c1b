# A late discovery left a cluster without a verdict

- **Found by** a model that read the code.
- **How it showed.** A rare call ended the campaign as `incomplete`, where an embedded run searched again.
- **Cause.** Only the command line could restart a search.
- **Fix.** The discovery is [logged](../logged-discoveries.md), and the state machine restarts the search.
- **Test.** `SharedDiscoveriesIT.aRareCallThatOneWorkerDiscoversStartsTheSearchAgain`.
- **Cost.** The discarded experiments run again, within the same `--max-duration`.
