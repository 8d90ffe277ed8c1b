# A work limit made a campaign fall back to the whole-run search

**Found by** the independent checker of version 2, in its case `counters-77000556`.

**How it showed.** A mesh that keeps every promise got the notice "a fault set that has run cannot be derived from its own evidence". Its answer was right, but a large mesh would not have finished.

**Cause.** A job added the keys of its probes to the answer, and passed its work limit before it added the probes. It then derived every set, and found no witness. The round counted the keys as witnesses, and had nothing to run.

**Fix.** `ProbePlanner` adds the keys and the probes together.

**Test.** `ProbePlannerTest` tries each work limit.
