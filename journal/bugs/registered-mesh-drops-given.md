# A registered mesh passed without its given faults

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `run --target` with `given: 'zone-outage:*'` printed PASS, and no experiment had a zone outage.
- **Cause:** Only a mesh file was divided into parts, and the undivided path applied a given fault only if exactly one matched.
- **Fix:** A registered mesh is divided like a file. Its parts name the registration and its digest, so a worker with another copy still refuses them. The caller now passes the given set.
- **Test:** `RegisteredMeshIT`.
