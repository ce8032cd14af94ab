# The Python example never recovered from a gateway restart

**Found by** a model testing the clients (`clients-17`).

**How it showed.** After one refused connection, every later `fetch_key` raised `CannotSendRequest`.

**Cause.** `http.client` stays in the state "request sent" after a failure until the connection is closed.

**Fix.** `fetch_key` closes the connection after a transport error and raises `GatewayError`. It costs nothing.

**Test.** `ExampleRobustnessTest.pythonReconnectsAfterARefusedConnection`.
