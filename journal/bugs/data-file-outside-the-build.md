# A campaign resumed over a changed file that was no part of the build

- **Found by:** a model, by reading the code, and then by independent model testers.
- **Symptom:** A Python target read `rules.py.txt`, which no command names. The resume kept the results of its old content.
- **Cause:** The Python libraries supplied a default `version`, a digest of the sources. That was ldfi's own promise, and it did not cover data.
- **Tried, in 0.4.0:** An audit hook reported each opened file as `read_files`, and ldfi pinned its checksum. Four rounds of fixes added absent files, SQLite, its write-ahead log and
  globbed directories. It still missed a file whose existence is only tested, one that a child process reads, and [one that was added during the campaign](input-added-during-campaign.md). It also took a
  target's [own database](own-database-prevents-resume.md) for an input. Reads and modification times cannot tell inputs from outputs.
- **Fix:** The libraries report a `version` only if the user passes one, so only the user's declaration allows a resume. The verdict states that limit. The hook and the checksums of read files are deleted.
  Ignoring `read_files` would have let a copied library of 0.4.0 resume over more changes than before, so an answer with that field prevents a local resume.
- **Test:** `ChangingTargetTest.aCampaignWithoutADeclaredVersionKeepsNoPassOfEarlierData` and `aCampaignDoesNotResumeIfARunWithFaultsHasListedReadFiles`.
- **Cost:** A Python target without a `version` runs its experiments again.
