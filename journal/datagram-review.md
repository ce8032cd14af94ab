# Review of the datagram transport

By a model reviewing the datagrams, which wrote none of their code. It read the code against the design, and then ran real
clients against three or six TLS servers in network namespaces, on three cores. Clients had default settings, and every answer
was checked. The kernel had no netem, so a TUN relay (`PacketRelay`) made the packet faults. Each figure is from one run unless a count is given.

**No wrong value, leak, amplification or crash was found.** Not covered: more than six servers, IPv6, NAT, the `nio` transport and a restore.

## Defects

| Finding | Cause | After the fix |
|---|---|---|
| Rotating a token failed lookups for up to 1.1 s: 798 in three of six rotations at 300 a second. A TCP client beside it had none | A refused ticket marked each replica as down, before the client had reread its token file | None in six rotations |
| With all servers killed, the slowest error took 77 to 922 ms in seven runs, and 30 to 67 ms in three with 0.4.0 | A killed process stops answering 20 to 50 ms before its port closes. The probe found it open, and was not repeated. The model closes the port at once, so it could not show this | 45 to 85 ms in four runs |
| A path that drops only packets of over 600 bytes failed 38 of 46 batches of 200 keys | Pings and single lookups pass, so there is no fallback, and retransmissions are packed to full size again | Open |

## The design, row by row

| Row | Result |
|---|---|
| Ticket key | A search for one run's ten keys in all logs and disks, the bucket included, found them only in ZooKeeper's files. **Departure:** the first key after a start or restore seals tickets at once, and a restarted server has no key until its first lease. Both cost only a hint |
| Ticket, message keys, request | As designed. One codec owns the counter for the life of its secret, and a restarted loop gets a new ticket |
| Reply | A reply is opened with the keys of the request that its counter names, and an attempt's key and version are final. The server's pooled requester is released only after its last read and notice |
| Access | Revocation took effect within 0.6 s |
| Replay, reflection | All 1,727 copies from another address were dropped. A hint has 25 bytes, and its request at least 138. A restarted server answers a replay once, as documented. **Departure:** four valid hints in a row move a server to TCP, so an observer on the path can cause a fallback |
| Size | Keys and values of each length from 900 to 1,250 bytes were right, alone and in batches |
| Loss | **Departure:** loss does move traffic. At 5% each way, 20% of a busy client's answers came from other zones |
| Signals | **Departure:** replies carry neither the routing revision nor the remaining lease. No promise depends on them |
| Fallback | Pausing one server for 13 s, or all for 3 s, caused none |

## Faults

| Fault | Failed lookups |
|---|---|
| 1%, 5% and 20% loss each way | None. The p99 at 500 a second was 4, 13 and 173 ms |
| 50% loss each way | 2 of 3,629 single lookups, and 26 of 36 batches |
| Duplicates, delays of up to 100 ms, 5% cut or with a flipped bit, replies with another request's counter, reflected requests, forged hints | None |
| UDP blocked before a client starts, or later for one server or zone | None |
| UDP blocked later for all servers, in one or both directions | All for 1.2 to 1.6 s. UDP resumed 2 to 4 s after the block ended |
| A key period of 20 s, three expired tickets per client, and a coordinator outage of 8 s | None |
| An outage longer than the period | Only once the leases had expired, since a period is at least a lease |
| Rolling upgrade from 0.4.0, with old and with new clients | Only at the gateway's own restart |

`DatagramScenarios` repeats the packet faults, the block and the key rotation.

## Changed fault tests

No limit, seed or workload of the client's model tests changed, but they cover less in three ways.

- **The shared link is emptier with datagrams.** It is sized for three packets per lookup, and datagrams need two, so a capacity of 1.25 is 1.9 times their load.
  That is a fair comparison with TCP, but it does not test a nearly full link. With each datagram counted as 1.5 packets, five of the 46 cases that ran in `SharedSlowdownTest` (one seed) and
  `ManyClientsLimitsTest` failed, all with 2,001 clients. After a pause of 400 ms, 7% of the lookups between 2.5 and 20 s failed, where TCP at that utilization fails none.
- **The model's servers always send `PENDING`,** so none stands for 0.4.0. Without it, the three disk stall tests that were known issues in 0.4.0 fail again on TCP.
- **One case of `ExpiredAnswerTest` is expected to fail with datagrams.** It passed until the client stopped pinging after each lost race, and now accepts any number of failed lookups.

The changes to the promise check's `Disk`, `TemporaryDirectoryTest`, `InputRetryTest`, `S3FaultTest` and `PacingTest` do not weaken them. The simulation skips its coverage
checks for zones that are not active. It takes that state from the product, but a new invariant rejects an active zone that fills again.
