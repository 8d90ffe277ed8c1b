# A cache file from an earlier campaign hid a defect

- **Found by** a model's reading of the cold starts, and reproduced with a service that writes its cache once.
- **How it showed.** The first campaign found the defect, and left the file. The second saw no write, and passed.
- **Wrong guess.** It was first called inherent, since no run can tell that file from a part of the deployment. One can: a request writes a hidden cache again, but no hidden program or configuration.
- **Fix.** Each process records the paths that it has seen created, in the temporary directory. A later one hides those that still exist for one request without faults, and treats what that writes as state.
- **Tests.** `ColdStartIT.aFileThatOnlyAnEarlierProcessOfLdfiSawWrittenHidesNoDefect`, and `aRecordedFileThatNoRequestWritesAgainIsNoState` for a file that another program has created.
- **Cost.** One cold start for each request, while such a file exists that no request has written again.

A model tester found two defects in the first version. It hid the files only for the campaign's first request (`theRecordedFileOfEachRequestIsState`). And it recorded only names, so it hid a token file that
the user had since replaced; the service logged in again, which revoked that token. The record now has each file's modification time (`aRecordedFileThatHasBeenReplacedIsNotHidden`).
A token file that a request has created is still hidden, as it is within the campaign that sees it written.

## What remains

No record names a file from another machine, from an earlier release, from a start by hand, or from before the temporary directory was emptied
(`aFileThatOnlyAnEarlierCampaignWroteHidesNoDefect` is the expected failure). The verdict states that limit. A file that only faults write is not written again.

Hiding every file of the directory in turn would find those, and was rejected on paper. It costs a start for each file, and a service or `reset` command without its configuration
file may fall back to a default address, and change a database that is not the test's.
