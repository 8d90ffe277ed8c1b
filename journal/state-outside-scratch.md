# State outside the scratch directory

**Problem.** A service kept the last good answer of a dependency in its working directory, and failed without that file. The baseline wrote the file, so every set
passed. With the file in the scratch directory, six sets failed.

Only the last option was built. The others were rejected by reasoning, so they have no numbers.

| option | judgement |
| --- | --- |
| Run every copy in an overlay | Logs vanish, a `start` that compiles does so at each restart, and outside observers, including many tests, see no writes. |
| Open a gap for each written file | It gives no finding, and a correct system whose check reads a file gets no verdict. It remains for machines without overlays. |
| Move written files aside | A scan cannot tell who wrote a file, so this could lose the user's work. |
| Hide the files in an overlay for one more run of each pass | Chosen. Hiding an unrelated file changes nothing real. Only systems whose runs then differ move into overlays for good. |

**Result.** With default settings the reproduction gives the six failing sets, as root and as an unprivileged user. With an `unshare` that fails, it is `incomplete` with the gap. It took 581 s,
against 190 s with the file in the scratch directory (one run each, on three busy cores), since a system that writes to its directory gets one copy.

**Cost.** One cold start for each process, which learns the writes to the home and temporary directories. A system that writes outside files pays one more for each passing set.

**Details.**

- Files are hidden by whiteouts that exist before the mount. An `rm` in the namespace would delete real files if a mount were missing.
- A rewritten file is hidden like a new one, since the second campaign finds the file of the first. A run without faults shows which files the system requires.
- The first draft judged cold runs as ordinary runs. Those log a failed check at once, which a hidden seed file must not cause.
- The first draft ignored files named like logs, but the existing test keeps its cache in `items.log`. Names now only decide whether a machine without overlays opens a gap.
- `/proc/net/unix` lacks the peer of a socket, so it cannot name the server of a client. `ss -x` can.

**Open.**

- A file that was written once [while no ldfi watched](bugs/file-of-earlier-campaign-hides-defect.md), and that is only read now, is not seen. Nor is one in the home or temporary directory that only faults cause,
  or that is written once. A file that the very first request writes once opens
  the gap for that request's calls. One that only faults write needs every run in an overlay, which the table rejects.
- The deciding cold run has no repeats, since each needs a restart. It first also lacked a window and a later request, and two defects passed that `ColdStartIT.aFileHidesNoDefectThatFollowsTheColdRun` now finds.
  That costs one window for each passing set, unless all the files are logs.
- Without overlays, a correct system that writes outside files gets a gap. Moving the file aside would lose the user's data in a crash, and disturb other copies.

**An attempt without overlays.** A `start` command that copied the program into a new scratch directory stood for a copy of the working directory. `unshare` was made to fail, and each campaign ran once.

| cache file | correct system | defective system |
| --- | --- | --- |
| Relative path, no copy | `incomplete` | not run |
| Relative path, in the copy | PASS | finding |
| Absolute path, with the copy | `incomplete` | `incomplete` |

So a copy fails for absolute paths. For relative ones it works, but ldfi would have to copy any directory at each cold start, with its dependencies, and a path such as `../shared` would leave the copy. That was not built.
The gap's remedy, to keep the state in `$LDFI_SCRATCH_DIRECTORY`, gives the same result.
