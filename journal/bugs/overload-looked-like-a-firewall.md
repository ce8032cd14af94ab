# An overloaded server looked like a firewall

**Found** on 102 servers with a quarter of a core each: 983 times, a client reported that a server answered over TCP but not over UDP, and moved to connections.
The design says that slowness never causes this. The handshakes then took 5% of machines that had no idle time.

**Cause.** A server with a standing queue dropped every packet older than 50 ms, pings included, and still answered pings on its connections. That is exactly the pattern that the client's check looks for.

**Fix.** Pings are exempt, which the server sees from their length before it decrypts them. `DatagramEndpointTest` fails without it.

**What remains.** In the next such run, with three times the servers, there were 49 reports, 47 of them for one server. A full socket buffer can still drop eight pings in a row; that cause is not confirmed.
Such a client returns to datagrams with the first pong.

**A wrong guess.** One server logged that its UDP port was in use, so I made the bind retry. The message returned, with its port: it was the warm-up's private server on an ephemeral port, which then warms up over TCP. The retry is removed.
