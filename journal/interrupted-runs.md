# Reports of an interrupted run

**Problem.** After Ctrl-C, `ldfi report` refused, or repeated the result of the run before. A stored failure that was no finding yet was in no report.

| option | decision |
| --- | --- |
| Export in a shutdown hook | Not built: it does not cover SIGKILL. |
| Delete `result.json` when a run begins | Not built: it may be the only copy of another log's result. |
| Mark the run in `unfinished-run.json`, and let a reader cancel and export a copy of the log | Chosen. A resume finds its log unchanged. |

No option was timed. An incomplete result also lists the stored failures that no finding accounts for.
