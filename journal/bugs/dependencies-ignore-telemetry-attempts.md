# `dependencies` judged bounds and counters without the telemetry

**Found by** an independent model tester of 0.6.0, from reading. It was then reproduced.

**How it showed.** With a counter whose minimum only an export meets, every service was `not tested`. A `max_attempts` that a fallback exceeds only together with an export's attempts gave `spares`.

**Cause.** The runs had no telemetry, so that a failed export would lose no span and fail no request.

**Fix.** If the mesh has telemetry and such a bound or counter, the outcome comes from a second run, whose telemetry steps run and cannot fail. That doubles the time on those meshes.

**Test.** `DependenciesTest.telemetryCountsTowardsBoundsAndInvariants`.
