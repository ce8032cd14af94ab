# Large values in a batch took three disk reads

**Found by** a model testing the servers (`server-7`).

**How it showed.** A batch of 2,000 values of 40 KB took about 4,120 reads.

**Cause.** `ExtentCache` was direct-mapped, so keys that were pending together evicted each other.

**Fix.** It is a map that evicts only for space, starting with entries whose lookup was already repeated. Sending the extent to the client would change the protocol.
A repeated lookup that goes to another replica still reads that replica's block.

**Cost.** A lock for each large value, and up to 1/32 of the heap, at most 64 MiB.

**Tests.** `ReadPathFaultTest`.
