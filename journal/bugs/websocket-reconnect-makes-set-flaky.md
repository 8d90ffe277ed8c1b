# A reconnection made a WebSocket fault flaky

- **Found by** an independent model tester.
- **How it showed.** `incomplete` for a correct Socket.IO client, on an overloaded machine.
- **Cause.** A run began 20 ms after the upgrade, so its fault could meet the messages with which Socket.IO connects.
- **Fix.** A run waits until a new WebSocket has been quiet for 250 ms.
- **Test.** `StandingConnectionsTest.runWaitsForThePauseAfterAHandshake`.
- **Cost.** 250 ms after each restart or reconnection of such a system.
- **Notes.** A longer pause within a handshake still shifts the numbers.
