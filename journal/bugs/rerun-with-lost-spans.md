# A finding whose run loses its spans became `unknown` on an unchanged mesh

An independent model tester saw it on a generated mesh with telemetry and plain evidence, and a model reduced it.

**How it showed.** After an inferred search, a night with another seed or a lower `--max-faults` reported the finding as `unknown`, hidden by
its own rerun. That rerun was a `new` finding, or one that an entry had accepted.

**Cause.** The inferred search takes the client's result, such as `export spans`, from its model. A single run that has lost its spans shows
less of it. `FormerIds.hasFormerId` required equal results, although the experiment, the evidence digest and the reason were the same.

**Fix.** Those three stand for an equal result. The former id is still required. Real services and causes of earlier releases are matched as before.

**Test.** `LostSpansRerunTest`, which also has the corrected mesh.

**Cost.** None measured. A whole-run night that covers the finding is matched in this way only if it chooses the same example set.
