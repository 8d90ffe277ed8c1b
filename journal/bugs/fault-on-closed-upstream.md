# A request on a connection that the instance had just closed skipped its fault

Found in a rerun of the corrected HTTP example at two faults, on a busy machine.

**How it showed.** Two pairs were flaky: one run each had "a dropped message with a result other than timeout".

**Cause.** The proxy passed the close on to the caller without applying the attempt's fault; the test reproduces that message. The example can meet that race
because its Python services close each connection without `Connection: close`, and Java's client reuses it.

**Fix.** That path applies the fault as a close during the exchange does. The example sends the header.

**Test.** `Http1FaultsTest.faultAppliesToARequestOnAConnectionThatTheInstanceHasClosed`.
