# Damage that the formats of earlier releases cannot show

The project's own records listed these. A check needs redundancy that the writer stored, and the released files cannot gain any. In each case below, some damaged
file equals one that the release could have written.

| file | what is checked | what stays undetected |
| --- | --- | --- |
| JSON results before 0.4.0 | The syntax, the types, and `max_faults` against `campaign.json` (`OutputDirectoryTest.resultWithoutAChecksumMustHaveTheSizeOfItsCampaign`) | A changed digit or letter that leaves a valid result |
| An embedded log before 0.4.0 | The CRC-32C of each record, and that no valid record follows an invalid one | A cut or zeroed end, which equals a crash during an earlier append. A resume runs those experiments again. |
| A backup of 0.1.0 | The snapshot's MD5, and the position against the snapshot's applied index and leaderships | A term that is too high, as failed elections also leave it (`ClusterKnownIssuesIT`). It changes no campaign. |

Refusing these formats would break the promise that a later release opens them.
