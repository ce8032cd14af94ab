# A short disk stall failed new lookups after 450 ms (fixed for busy clients)

**Found by** a model testing lookups (`lookups2-1`). The client of 0.3.0 fails too.

**How it showed.** The disks of all replicas stalled for 800 ms. Up to 293 of that second's 500 lookups failed with `UnavailableException`, although every server would have answered in time.

**Cause.** Hedges made every replica owe a reply, so after 450 ms all counted as unresponsive. The first ping went out only after 675 ms, which protects lookups in flight but not new ones.

**Fix.** A client that has started 32 lookups since its last answer pings the servers of its hedged lookups after 225 ms. In the model, clients with 100 to 3,000 lookups a second now fail none.

**Still open** for clients with about 50 lookups a second or fewer. These attempts failed in the model:

- Pinging only the first server of a hedged lookup still failed lookups with three servers in a zone, whether after one hedge or after two.
- Pinging from every client whose last answer was timely failed none in the stall. But with 2,001 clients on one link, the one-second dip failed 29% of the lookups instead of 20%, and a pause of 400 ms at least 2.5 times as many as before. It was undone.

**Cost.** A busy client sends each such server one ping per 225 ms of silence. The model's dip and pause fail exactly as many lookups as before (one seed).

**Tests.** `SharedStallTest.busyClientFailsNoLookupInADiskStall`. `sparseClientFailsNoLookupInADiskStall` is an expected failure.
