# With TLS, SIGTERM dropped a part of a received pipeline

**Found by** a model testing the gateway (`gateway-1`).

**Symptom.** Of 2,400 `GET`s that the gateway's host had acknowledged, 1,819 got a reply before a clean end of stream.

**Cause.** The drain took one poll without a `channelRead` as proof of an empty socket. A socket read returns at most 8 KiB and a TLS record has 16 KiB, so every second read passed nothing on.

**Fix.** `InputGate` counts `channelReadComplete` as input too, which the TLS handler forwards after every socket read. The wait before the close uses the same flag. The cost is one field write per read.

**Test.** `TlsShutdownTest`, which got 1,818 of 2,400 replies without the fix.
