# Idle HTTP connections kept their longest line outside the memory budget

**Found by** a model that tested the gateway (`gateway-2`).

**How it showed.** After one request line of 15 KB, an idle connection kept 20 KB of heap. For the 10,000 permitted connections that is 200 MB beside a budget of 192 MB, on a heap of 512 MB.

**Cause.** Netty's HTTP decoder copies each line into a private buffer that never shrinks.

**Fix.** `HttpDecoder` replaces itself at the end of a request that had a line above 2 KiB. `HttpServerCodec` is final, so the decoder and the encoder are now separate, and `HttpHandler` omits the body of a response to `HEAD`.
Charging the buffer to the budget would let idle connections occupy most of it, and closing the connection would break pipelines with long keys.

**Cost.** One new decoder for each request with a long line. Not timed.

**TLS at the limit.** With the fix, a gateway with a heap of 512 MB held 9,950 idle TLS connections, each after a request line of 12 KB and a value of 100 KB. Its live heap rose from 14 to 126 MB,
about 11 KB each. It then answered all of 120 lookups of a 16 MB value, 40 at a time (one run).

**Tests.** `IdleConnectionMemoryTest.retainsNoBufferOfALongHttpHead` (20,520 bytes without the fix), and `LongHttpLineTest` for pipelines across a replacement.
