# Callers that closed their socket during a version wait kept their connection slots

**Found by** a model testing the gateway (`gateway-4`).

**Symptom.** With a lookup timeout of an hour, closed callers filled `gateway.max_connections`, and stayed after the kernel had dropped their sockets.

**Cause.** A close looks like a half-close, after which the gateway still owes its replies. It neither read nor wrote such a socket, so it never saw the reset that answers a keep-alive probe.

**Fix.** The gateway checks the TCP state of a half-closed connection every second, and closes it after a reset or a keep-alive timeout.
A closed caller thus keeps its slot for the documented two minutes. The check needs the epoll transport, and costs one system call per second for each such connection.

**Test.** `ClosedCallerTest`.
