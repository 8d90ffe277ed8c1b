# A campaign resumes over a changed file that is no part of the build

- **Found by:** a model, by reading the code.
- **Symptom:** A target read `rules.py.txt`, which no command names. The resume kept the results of its old content.
- **Cause:** Only named files, and nearby files with the suffix of code or [configuration](python-target-resumes-over-changed-config.md), were compared.
- **Fix:** The Python libraries, whose default `version` is ldfi's own promise, report each file that the process opens, through an audit hook. Its checksum is pinned before that
  answer is stored, so a local resume also notices a file that only faults reach. The first version missed absent files and those ending in `.py`.
  An independent model tester then found that it missed SQLite databases, with their own audit event and write-ahead log, and a file or link added to a globbed directory. A resume now also
  starts again if its first answer has read an unpinned file that is newer than the last stored result. Older ones are the target's output; a first version compared with the time of the pin, and never resumed over a cache.
  Pinning directory listings would not do: imports list the directory of the results.
  A file whose existence is only tested is still missed, and so is an added one that only runs with faults read.
- **Open:** Other languages, child processes, services and clusters rely on the `version` or `build_id` that the user gives. Counting every nearby file would take notes and outputs for code, and
  still miss a file elsewhere. A cluster would compare files such as `/etc/hostname` between its machines. In general no fix exists: ldfi cannot see what a container or a remote
  server reads, and only running every experiment again shows that none has changed.
- **Test:** `BuildWatchTest.thePythonLibraryReportsADatabaseFile`, `ChangingTargetTest.aCampaignResumesOverItsOwnCacheButNotOverAnAddedInput` and
  `ChangingTargetTest.aCampaignDoesNotResumeOverAChangedFileThatOnlyARunWithFaultsHasRead`; `ReportKnownIssuesTest.campaignDoesNotResumeOverAChangedDataFileThatIsNeitherNamedNorReported` for the rest.
- **Cost:** An optional field, `read_files`, in the target protocol, and one synced write for each answer with a new file.
