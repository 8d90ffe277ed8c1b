# Damage that the formats of earlier releases cannot show

The project's own records listed these. A check needs redundancy that the writer stored, and the released files cannot gain any. In each case below, some damaged
file still equals one that the release could have written.

| file | what is checked | what stays undetected |
| --- | --- | --- |
| `result.json` before 0.4.0 | Its scope against `campaign.json`; its count and each finding's run, reason and digest against `experiments.jsonl`; each id against its cause; the verdict and the complete size against its other keys (`ResultCrossCheckTest`) | What no other file holds, such as times and notices (`ReportKnownIssuesTest`), and the counts of sets |
| Other JSON files before 0.4.0 | The syntax and the types | A changed digit or letter that leaves a valid document (`ReportKnownIssuesTest.changedDiagnosisOfAnEarlierFormatIsRefused`) |
| An embedded log before 0.4.0 | The CRC-32C of each record, and that no valid header follows an invalid record, nor any byte beyond the end that its header gives (`LogFileTest.zerosFromAPayloadToTheEndAreReportedWithoutASyncMark`) | A cut end, zeros from a header to the end, and damage to the last record of a killed 0.1.0. Each equals a crash during an append. A resume runs those experiments again (`ReportKnownIssuesTest.truncatedEmbeddedLogOfAnEarlierFormatIsRefused`). |
| A backup of 0.1.0 | The snapshot's MD5, and the position against the snapshot's applied index and leaderships | A term that is too high, as failed elections also leave it (`ClusterKnownIssuesIT`). It changes no campaign. |

Refusing these formats would break the promise that a later release opens them.

The checks of `result.json` refused none of 53 intact directories of the three releases, with meshes, commands and services, spent budgets and nondeterministic targets.
They cost one pass over `experiments.jsonl` each time such a directory is opened.
