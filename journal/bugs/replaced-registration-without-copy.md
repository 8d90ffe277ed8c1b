# Replacing a registration that had no copy lost the target of its campaigns

- **Found by:** reading the fix of `reregistered-mesh-export-cannot-replay`.
- **Symptom:** After `cluster register-target` replaced a registration that an earlier release had written, or that was copied by hand, `export` no longer
  found the target of its campaigns.
- **Cause:** Only the new registration was copied to `targets/versions/`.
- **Fix:** The previous one is copied there first, unless it is damaged.
- **Test:** `TargetRegistryTest.registrationWithoutACopyOutlivesItsReplacement`.
- **Cost:** One more read and write for each registration.
