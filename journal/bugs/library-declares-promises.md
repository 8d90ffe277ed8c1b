# The Python library declared promises that its user never made

Found by an independent model tester of 0.6.0.

**How it showed.** A target on `serve_experiments` read its request directly. 2,000 requests were searched as one, and the campaign passed over the one that failed.

**Cause.** The library always answered with `structured` and `attributes_traced`.

**Fix.** Both are names in `promises`. A promise that only a structured target can make includes `structured`, and so do probes in `ldfi_probes.py`. That library keeps
`attributes_traced`, because it gives no handler the request. An unknown name is an error.

**Test.** `TargetEvidenceTest.libraryDeclaresNoPromiseByDefault`.

**Cost.** A target that takes the new library without naming its promises gets the whole-run search.
