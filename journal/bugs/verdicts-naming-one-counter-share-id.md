# Verdicts of a final check that named one counter shared an id

Found by an independent model tester.

**How it showed.** An accepted "more emails than shipments" covered a new "more charges than shipments". Both blamed `shipments`.

**Cause.** `RootVerdict` took one test of a named counter for the cause, and dropped the verdict.

**Fix.** The verdict is the cause's result, unless it is a mesh's. That holds in every search. The first version left it out after a single test, so an
unrelated further test changed the id, as a tester showed.
A verdict that names several counters no longer prefers the last test. Choosing a better counter alone would not do: "orders are charged twice" and "orders are confirmed twice" name only one.

**Test.** `RootVerdictTest`.

**Cost.** Such findings of target commands get new ids, with the old one as a former id.
