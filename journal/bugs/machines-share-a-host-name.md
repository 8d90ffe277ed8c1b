# Machines with one host name counted as one

- **Found by** a model reviewer, from the code.
- **Symptom:** in the simulation, two workers of a broken machine confirmed each other's failure beside a healthy machine of the same name.
- **Cause:** the host name was the whole id of a machine. That id also decides which machines take turns on shared state.
- **Fix:** the id includes Linux's boot id. A reboot changes it, so a confirmation still prefers another host name.
- **Test:** `ConfirmationTest.machinesAreToldApartByHostNameAndThenByBootId`, `MachineIdTest`. It was not run on separate machines.
- **Cost:** none. Outside Linux, only the host name counts.
- **Rejected:** `/etc/machine-id`, which the clones of one image may share too.
