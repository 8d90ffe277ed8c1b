# A reconnection made a WebSocket fault flaky

- **Found by** an independent model tester.
- **How it showed.** `incomplete` for a correct Socket.IO client, on an overloaded machine.
- **Cause.** A run began 20 ms after the upgrade, so its fault could meet the messages with which Socket.IO connects.
- **Fix.** A run waits until a new WebSocket has been quiet for 250 ms.
- **Test.** `StandingConnectionsTest.runWaitsForThePauseAfterAHandshake`.
- **Cost.** 250 ms after each restart or reconnection of such a system. With the default window, the reproduction's campaign took 8 minutes on four busy cores, much of it to learn Socket.IO's heartbeat of 25 s. With a window of 3 s it took one minute.
- **Notes.** A longer pause within a handshake still shifts the numbers.
