# A run with a stall of the proxies counts as a pass (no false pass shown)

- **Found by** a model that read the code.
- **Suspicion.** A stall can hide a race, and voids no pass while no run has failed.
- **Trial.** A service failed unless its retry was delayed by 280 ms, and paused ldfi for 300 ms in its first runs with the fault. With 0, 1 and 4 such runs, `ldfi inject` reported the violation.
- **Decision.** No change. A false pass needs a stall in every run of a set, including its watches. Voiding them all would leave a busy machine without any verdict ([options](../fresh-runs.md#stalls)).
