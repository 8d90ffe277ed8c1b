# `@LdfiTest` crashed beside protobuf 3

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Every test of a project with gRPC threw `NoClassDefFoundError`.
- **Cause:** Maven gave ldfi's generated classes the project's version of protobuf.
- **Fix:** The jar contains its libraries under `org.ldfi.shaded`, and a project inherits none of them.
- **Test:** `LibraryJarTest`.
