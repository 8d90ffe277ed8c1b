# A campaign resumes over a changed file that is no part of the build

- **Found by:** a model, by reading the code.
- **Symptom:** A target read `rules.py.txt`, which no command names. The resume kept the results of its old content.
- **Cause:** Only named files, and nearby files with the suffix of code or configuration, are compared. A cluster compares only the named ones.
- **Fix:** **Open.** JSON, CSV and configuration files [now count](python-target-resumes-over-changed-config.md). Counting every nearby file would take notes and outputs for code, and still miss a file elsewhere or a database.
- **Test:** `ReportKnownIssuesTest.campaignDoesNotResumeOverAChangedDataFileThatNoCommandNames`.
- **Cost:** None.
