# Zones from `--overrides` left the other services outside every zone

- **Found by:** an independent model tester.
- **Symptom:** The loss of either zone passed.
- **Cause:** The default zone was chosen before the overrides.
- **Fix:** It is chosen after those of the services.
- **Test:** `ConfigPrecedenceTest.zonesFromOverridesGiveTheOtherServicesTheFirstZone`.
