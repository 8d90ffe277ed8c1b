# Ended campaigns in an upgrade without a snapshot

A verdict, its findings and its failing sets are derived by the search, so only a snapshot carried them to another search version.
[upgrades.md](upgrades.md) rejected logging each export, for its size. Four bugs followed from that.

## Format 4: end records

After a campaign ends, the leader logs its final status and export, in parts of about 2 MiB. The same search version only notes that
the record is complete; any other adopts it. Reads of the campaign wait for the record, so every end that a client has seen is in the log.
The limit of running campaigns and retention follow the records, so that every version assigns the same ids and deletes the same campaigns.

| option | why not |
| --- | --- |
| A snapshot at each end | It rewrites every retained campaign, and may fail on the coordinator whose log the upgrade chooses. |
| Refuse an upgrade without a snapshot | A destroyed installation of the old release would make the log unreadable. |
| Log only the status | The failing sets are the answer. |

The embedded log gets no content: its output directory holds the result.

## The logs of 0.1.0 to 0.3.0

They have no end records. `ForeignReplay` applies their verdicts and stops, and `ReconstructedResult` takes each cause with a repeated failure
as a finding. In 100 simulated logs and on the fixtures of the three releases, that gives the acknowledged verdicts, finding ids, complete sizes and
experiment counts. What needs the old solver cannot be restored:

- Round numbers and, [except after a whole-run search](bugs/upgrade-after-kill-loses-lineage.md), lineage and failing sets.
  `export` therefore searches a mesh with a verdict again, refuses the verdict of a registered
  target until it is resumed, and writes any other end without `complete_up_to`.
- A cause that the inferred search refined. A campaign with such findings is searched again.
- A finding that came from failed attempts, which do not name their experiment, and an end by mixed versions, a worker's limit or repeated exceptions.
  Such a campaign is searched again. So is one whose experiments do not bear out its verdict. A cancelled one waits for a resume.
