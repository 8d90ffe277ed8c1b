# A stopped cluster lost its ports

- **Found by:** an independent model tester.
- **Symptom:** A restarted coordinator found its port taken by another local cluster.
- **Cause:** The ports were locked only while the creating process ran.
- **Fix:** `LocalClusters` links to each created cluster directory, and new clusters avoid the ports in those connection files.
- **Test:** `AddressesTest`.
- **Cost:** A directory of links in the temporary directory. Only the newest clusters count, up to a quarter of the range, and only those of
  the same user.
