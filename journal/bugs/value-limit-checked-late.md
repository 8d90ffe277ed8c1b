# A mesh past the limit of values exhausted the heap

An independent model tester saw it once, and a model reproduced it.

**How it showed.** `validate` of a file of 30 MB with 8.6 million values filled a heap of 2 GiB, and exited with 4 after 48 s.

**Cause.** The limit was checked only at the end of each collection.

**Fix.** `YamlTreeBuilder` counts the values as it reads them. That file is now refused in 7 s.

**Test.** `MeshFileTest.fileIsRefusedAtTheFirstValuePastTheLimit`.

**Cost.** The message names the line of the first value past the limit, and no longer its collection.
