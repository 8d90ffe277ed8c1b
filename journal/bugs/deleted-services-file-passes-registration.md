# A registration outlived its deleted services file

Found by a model, from the code.

**How it showed.** After the file was deleted or renamed, its old commands still ran for the new code.

**Cause.** A missing file was taken for a machine that never had it.

**Fix.** `register-target` leaves a marker with the host name. On that host, a missing file in an existing directory is refused. Refusing everywhere would break
clients that have only a copy of the registration.

**Test.** `DeletedServicesFileTest`.

**Cost.** A copied registration, or one of an earlier release, still runs its stored text where the file is missing.
