# One check of the build

**Problem.** Three mechanisms kept two builds out of one verdict: a pin for embedded commands, another for embedded services, and the version
in the log. Ten reproductions went between them, most on a cluster, where no file was compared.

**Decision.** Each target factory has a `BuildWatch`, which the worker asks after every answer. It holds the reported ids and the checksums of
the named files. A change on one machine fails the answer. The checksums travel with each report, and the state machine pins them, which covers
other machines, reloads and resumes. Since every result is checked after its run, the verdict needs no check of its own. `BuildPin` uses the same
watch to decide whether an output directory is reused.

**Options that were rejected.**

| option | reason |
| --- | --- |
| Append the checksums to the version | `--target-version` and `replay` compare the version, and `replay` must run after a fix. |
| Send the checksums of the nearby code too | A stray file on one of 200 machines would end every campaign. |
| Compare only files that look like code | That was the bug: data files have any name. |

**Wrong guess.** That a target writes its own files by its first answer. One fixture wrote a named counter file only under faults, and its second
campaign was refused. ldfi cannot tell that from a deployment, so the refusal stays and names the remedy.

**A file that changes during the first start** may be output or a deployment. Refusing changed source files would fail `tsc && node app.js` after every
edit. A command starts again instead, which makes the question moot: no answer of the older process counts.

Real services do the same, and record their baselines again. What `prepare` writes stays output: it runs only once, and the jars that two machines build differ.

**A timestamp that `prepare` writes into nearby code prevents a resume.** That stays. A `prepare` that pulls new code, under a constant `build_id`, changes
the same files in the same way, and leaving them out would resume over two builds. The old results are kept, and the message names the file.
