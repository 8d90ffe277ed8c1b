# A test of upgrades depended on the speed of the machine

- **Found by** repeated runs of `LogUpgradeTest.twoUpgradesWithinOneEvidenceVersionRepeatOnlyConfirmations` under load.
- **How it showed.** The restarted search ran three new experiments, in 3 of 51 runs. The sets were right.
- **Cause.** `--packing auto` follows the measured time of the experiments. On a busy machine the emulator looks slow, so the restarted search packed and added optional witnesses that the first had not.
- **Fix.** The test turns packing off, which is what an idle machine chooses. All 32 runs under the same load then had the same experiments. The product is unchanged.
