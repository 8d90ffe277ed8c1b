# The default version missed a module that is imported late

Found by an independent model tester.

**How it showed.** A changed module that a handler imports on first use kept the version, so the campaign resumed and passed.

**Cause.** `digest_sources` hashed only the modules that were loaded at the start.

**Fix.** It follows every `import` statement in the target's own code, and takes each package whole. A module that only `importlib` loads is
still seen only if it is beside a named script.

**Test.** `ChangingTargetTest.aCampaignResumesOnlyOverAnUnchangedLazyImport`.

**Cost.** Each target process reads those files at its start. Default versions differ from those of earlier libraries.

**What failed.** Hashing the modules as they load would give each process another version, depending on the faults that it has run.
