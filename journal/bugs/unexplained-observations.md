# Three unexplained observations in earlier records

A model found them in the journal. Each was tried again on 3 cores of a machine at a load average of about 100. None showed a bug, so nothing changed.

| observation | new runs |
| --- | --- |
| [One of 80 replays passed](../http-proxy.md#free-ports) | 80 of 80 replays of the tutorial's finding reproduced it, four at a time. So few cannot rule out that rate; `PortReservationsTest` covers the suspected race. |
| [A correct WebSocket system was flaky in one of ten campaigns](../message-framing.md) | A fault could meet the handshake, which is [fixed](websocket-reconnect-makes-set-flaky.md). That bug's system passed 10 of 10 campaigns with `crash-during` and a window of 3 s. |
| [playback-small.yaml over HTTP gave ten findings for nine defects](../inference-on-real-services.md#a-mesh-over-http) | At one fault, the campaign finds exactly the emulator's three sets, as three findings for two defects. No proxy sees the counter `slots`, so each of the two calls that repeat it is a cause. That explains a further finding; the old campaign was not repeated. |
