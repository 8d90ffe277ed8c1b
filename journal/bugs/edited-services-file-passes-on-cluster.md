# A cluster ignored the edit of a registered services file

Found by an independent model tester.

**How it showed.** A deployment changed a `start` command. The cluster ran the old one, and passed under the new `build_id`.

**Cause.** The registration holds the file's text, while the code and the build id come from the live directory.

**Fix.** Clients and workers compare the registration with the file, where they have it, and refuse an outdated one. Reading the live file instead would let
machines differ, and let anybody who edits it bypass the registration.

**Test.** `ClusterBuildsIT.registrationOfAnEditedServicesFileIsRefused`.
