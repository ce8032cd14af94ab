# Using a server's spare memory

**Problem.** The record cache was fixed at 64 MiB. Twelve servers with 200 MB of tables failed 11% of their lookups at the limit of their shared disk, beside 100 GB of free memory.
The keys were uniform and mostly absent, so no record cache of any size would have helped.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| A record cache of a fixed share of the memory | Dozens of servers that start on one machine would each take it, and none can know how many follow. It does not help absent keys |
| The page cache for chosen files | The kernel would share and release it. But it also evicts silently, so a flip cannot know its reads, hits wait in the queue of a saturated disk, and a purge cannot overwrite it |
| Filters stored in the files | No scan, but a format change, and every table would pay for what few need |
| **Memory that a server takes gradually, by the reads that it saves, and returns on demand** | Chosen (`MemoryManager`) |

- **Sharing needs no agreement.** Each server reads what is still available before each step, and pages are allocated only as a load fills them, at 100 MB/s. A quarter of the memory stays available, which covers what many servers add in one round.
  The first servers to need memory keep it: the division is safe, but not fair.
- **Demand is measured per table**, not per file. Hot keys end in the record cache, and hashing spreads the other reads evenly. So the lookup path has only one new counter.
- **Both versions rank equally in a swap.** Keeping the live one until the flip would send all its reads to the disk at that moment. Reserving half of the budget would waste it between swaps.
- **A filter costs a scan of the file in every swap.** It is therefore built only at one absent key per second and megabyte. A server with 70 GB and 1,700 lookups/s builds none.
- **The record cache doubles in place**, in reserved address space. Entries do not store their hash, so each bucket is copied to both of its successors, where the wrong half of the entries is evicted first.
  Its erasure and demotion scan all of it, so their cost in a swap grows with its size.
- A lookup copies its block and then checks that the memory was not released, so it takes no lock or reference. It verifies the block's checksum as after a disk read.

## Measurements

All runs used a quiet 32-core AMD EPYC virtual machine, TLS, and servers with one loop that shared one disk. Latencies are in ms.

```sh
run-scenario swap-zipf tls=true echo_steps= publish_through_api=true 'disk_servers=.*' servers_per_host=4 server_cores=16 load_cores=14 keys=4000000 \
  distribution=uniform absent_fraction=0.9 'server_java_options=-Xmx1g -XX:ActiveProcessorCount=2' node_settings=lookup.threads=1 \
  rate=150000 clients=36 load_processes=2 window=5 warm_up=20 'steps=wait:10 swap wait:5'
```

| Twelve servers, 200 MB, 150,000 lookups/s | Steady p50 / p90 / p99 | Swap | Failed of 6 million |
|---|---|---|---|
| 64 MiB (184389ca) | 0.95 / 29 / 146 | 94 / 807 / failures | 80,467 |
| Spare memory | 0.29 / 0.48 / 0.88 | 0.32 / 0.58 / 1.41 | 0 |

Each row is one run. So is each below, with `keys=10000000 small_table_keys=20000 absent_fraction=0.3 rate=140000 warm_up=15` (ac3abab5). The generator's thread was saturated in the last two.

| Traffic | Steady p50 / p90 / p99 | Swap | Failed in 10 steady seconds |
|---|---|---|---|
| 30% to a table of 20,000 rows, 99% of them absent; 64 MiB | 57 / 483 / failures | | 113,283 (8%) |
| Even; spare memory | 0.28 / 0.50 / 1.32 | | 0 |
| 30% to that table; spare memory | 0.28 / 0.50 / 1.82 | 0.32 / 0.64 / 2.32 | 0, and none in the swap |

**A p99 within 1.25 times that of even traffic is not shown**: it was 1.38 times, with equal p50 and p90. The tables fitted in memory in these runs. Filters, the growth of the record cache,
a container's limit and the release under pressure are covered only by tests.
