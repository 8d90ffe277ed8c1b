# When `ldfi run` reuses an output directory

## Problem

Three wishes conflict. The same command must resume a killed campaign. `ldfi run MESH` must work with no option, twice in a row.
And nobody may be shown an old verdict as if it were new, or lose a result.

## Options for the default directory

1. One fixed name. The second run of a changed mesh is refused, which is the first thing that a new user does.
2. A name with a digest of the target and the options. It never conflicts, but a finished campaign answers every later call. For
   a mesh that is right. For `--target-command` the digest covers only the command's text, so a user who changes the code would
   get the old verdict.
3. A timestamp. It is safe, but nothing resumes.
4. The first unused of `NAME`, `NAME-2`, ..., unless one holds this campaign with no result.

Option 4 was chosen. Its first version resumed any target, which was wrong: someone who sees a finding, presses Ctrl-C, fixes
the code and runs again would mix results of the old code and the new, unless the target reports a version. Now only a mesh,
whose digest is its behaviour, resumes without `--output`.

## A directory that `--output` names

A campaign's identity is its target and options, without budgets, worker count and warm start, so a larger budget continues it.

The first version treated a finished campaign like any other: open its log, submit, export again. That was the least code, but
with the log absent (deleted, or the directory came from a cluster) it started from nothing, and a small budget then replaced
a complete result with an incomplete one. A complete result is now only printed. The exception is the cluster that issued it,
which is asked again because it may have retracted the verdict.

For a command, a finished result is printed only if one fault-free run reports the pinned version. Comparing that run's evidence
instead was rejected: a fix to error handling does not change the fault-free trace.

## Damaged files

A `failing-sets.jsonl` that was cut at a line end parsed without error, so `fault-sets` would print a shorter list and exit with 0.

| option | why not |
| --- | --- |
| A line count in each file | It finds truncation, and not a changed digit or a damaged `lineage.bin`. |
| Checksums inside `result.json` | Every read would parse all findings first, and the public schema would hold storage details. |
| `checksums.json`, CRC-32C | Chosen for the data files. |
| A key `checksum` in each JSON document | Chosen for the documents, which are replaced one at a time: a second file could not change atomically with them. `result.json` at first had none, so that people could edit it, and a flipped digit then passed for the answer. |

## Replacing a result

A new result is written to a staging directory, and replaces the stored one only if it continues it: the same start time, no fewer
experiments, and every finding. Otherwise the stored one moves to `earlier-N`. A test of whether the submission created a campaign was
rejected: it misses a restored cluster, an older embedded log, and a kill after the submission.

## Fuzzing

Seeded mutation of each input, passed on to the code that consumes it, found two defects that the readers' own tests had not.
Both needed the search behind the reader: a root span whose id was the value for "no parent" was its own child, and an unpaired
surrogate in a span name changed a rule's key when the log encoded it. Mutating the parsers alone found nothing.
