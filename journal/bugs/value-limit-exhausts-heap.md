# A mesh past the limit of values exhausted the heap

Found by an independent model tester of 0.6.0.

**How it showed.** A file of 30 MiB with 2,100,000 small mappings got no answer in 130 s on a heap of 1 GiB.

**Cause.** `YamlTreeBuilder` counted while it built, so a tree of 4,000,000 values had to fit first.

**Fix.** A file that is long enough to pass the limit without aliases is first read by the same builder with no elements kept.

**Test.** `LauncherIT.meshPastTheLimitOfValuesIsRefusedOnASmallHeap`.

**Cost.** A file of over 8,000,000 characters is parsed twice.
