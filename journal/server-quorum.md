# Which servers must know a version before clients read it

**Problem.** A flip needed one covered zone, a gateway's start half of each zone, and the start gate most servers. These sets need not overlap.
On `8320343`, `restart-gateway-on-stale-half` broke P2 4,079 times. In `lose-unacknowledged-rollback`, one zone read a version that
the returning coordinators lacked, and its gateway then failed every lookup. A gateway also refused all tables while one was downloading, because it
could not tell whether that version had flipped since.

The rejected options were rejected by reasoning, except where a figure is given.

| Quorum for a start | Verdict |
|---|---|
| More than half of each zone | No start during an outage with one dead server in a zone of one or two |
| Most available servers | An old routing and the leader disagree on who is available |
| Most registered servers | With two unequal zones, the loss of the larger stops all flips |
| Most registered servers in most zones | Chosen. The leader applies the same function to the servers that lack the version |

| Next version of a table, without coordinators | Verdict |
|---|---|
| Trust the floor file | An old file looks like an intact one |
| Serve the live version until its leases end | Leases end seconds apart, and further apart after a failover |
| Serve the next version once it is downloaded | A second restart can meet a quorum that does not know this, and go back |
| Announce it once it is downloaded, and refuse only that dataset while it is announced | Chosen |

**What the simulation found.** It now restarts a gateway on every possible quorum after each newly delivered version. The first implementation failed 7 of 4,000 seeds.

- In five, servers had joined while the stale ones were cut off, or the stale ones had outlived their leases. A new leader did not know who had joined
  when, so that is now stored (`is_new`, an optional field). A server without leases now reports the maximum routing age, and gateways do not count it.
- In two, another process had taken over the id of a server that still ran. Waiting a lease after each change of address would stop the swaps of a cluster
  whose addresses all change. This is a stated assumption instead, and the simulation's quorums leave such a process out.

**Numbers.** An unread rollback can still be known to a minority. Skipping numbers at every start would make each full restart jump by 1,000, and skipping before the
comparison with the bucket would hide a lost publish. The leader skips when it issues a number, and only if the gate passed without some member or server and a server
is still missing. A failover before that forgets the skip, and can reuse a number that no client has read and no command has acknowledged.

**Costs.** A publish flips one heartbeat round trip later. With two of three zones cut off from a working quorum of coordinators, nothing flips until their leases end.

**Open.** Of the further seeds 4,000,500 to 4,005,499, seed 4,004,301 fails the gateway restart check, after a restore of the coordinators. The cause is not isolated.
One suspect is that a restore clears `is_new`. Another is that the simulation restores from any reachable servers, as `--force` does.
