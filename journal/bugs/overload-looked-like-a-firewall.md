# An overloaded server looked like a firewall

**Found** on 102 servers with a quarter of a core each: 983 times, a client reported that a server answered over TCP but not over UDP, and moved to connections.
The design says that slowness never causes this. The handshakes then took 5% of machines that had no idle time.

**Cause.** A server with a standing queue dropped every packet older than 50 ms, pings included, and still answered pings on its connections. That is exactly the pattern that the client's check looks for.

**Fix.** Pings are exempt, which the server sees from their length before it decrypts them. `DatagramEndpointTest` fails without it. A full socket buffer can still drop eight pings in a row.

In the same run, one of 17 restarted servers found its UDP port in use, for an unknown reason, and stayed without datagrams. A server now tries for a second (`PacketSocketsTest`).
