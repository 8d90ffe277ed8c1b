# After an upgrade, a run whose budget was spent lost its findings

- **Found by:** an independent model tester.
- **How it showed:** the same command replaced 8 findings by none.
- **Cause:** the logged stop was ignored, and the new search could not afford its first new experiment.
- **Fix:** the stops of earlier formats are applied, so only a larger budget resumes the campaign. A reconstructed result never replaces the
  output directory of the same end.
- **Test:** campaign 4 of `StoredCoordinatorIT`.
- **Cost:** none. The embedded log of format 4 has no end record with content, so the next release must apply its budget stops in the same
  way.
