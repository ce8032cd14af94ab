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

## Second pass: restores, takeovers and lost commits

`8b89bc5` left seed 4,004,301 failing and the cases above open. Its code also failed seeds 4,101,705 and 4,103,810. Printing every committed routing
and each server's revision showed the causes.

| Case | Cause | Rejected | Chosen |
|---|---|---|---|
| Seed 4,004,301 | A restore cleared `is_new`, so a server that the stale ones had never seen counted against them | Marking every restored server new: one dead server would then stop flips for a lease | The routing carries the flag |
| Takeover of an id | The new process acknowledged for the old one | Waiting after each change of address | Wait for the old process's lease only if both the address and the data directory changed. A running process holds both |
| Seed 4,204,286 | A rollback cancelled an announced version. A stale zone still sent clients to it, and the newest routing announced nothing | Keeping cancelled versions in the routing, and so their files | The successor inherits the announcement |
| Seed 4,209,780 | A drained server was decommissioned while its responses were lost, so it kept its leases | Counting it for a lease: `decommission` is how an operator releases blocked flips | Refuse it while such heartbeats arrive |
| Forgotten skip | It lived in the leader's memory. It also ended when the zone that had seen the lost number returned | Raising the highest version at once, which hides a lost publish from the bucket check | Each table stores the gap in revisions. The term's first write holds it until then |
| A zone returns with a lease on a lost rollback | One report stopped the leader for its whole term | Ignoring such reports: with `start_without_witnesses` they can be the only evidence | Refuse calls until a majority and a server quorum have reported without the version |

With the flags in place and no exclusion in the check, 6 of 30,000 new seeds failed. Three of those were fixed by the third and fourth rows.
The inherited announcement then stalled seeds 4,412,459 and 13,003,934: announcing changed nothing in the routing, so the revision that the leader waited for never came.
An announcement now always creates a revision. After that, 30,000 further seeds passed: 18,000 from 4,500,000, 5,000 from 3,200,000, 3,000 from 6,200,000 and 4,000 from 14,000,000.

**One new exclusion.** In seeds 4,201,627, 4,206,986 and 3,003,039, the simulation restored without any server's routing, which the product does only with `--force`,
while an unreachable server still held leases. The restored leader cannot know of that server. The only remedy is to serve nothing for a lease, 29 minutes by default,
after every disaster recovery. `--force` now says that the missing servers must be stopped, and the restart check leaves out routings from before such a restore.
No seed, fault or other invariant changed. This exclusion has had no independent review.

**Not covered.** By reading: a restore from servers that were all cut off before the fleet grew cannot count the servers that joined later. No seed has reached this.

### Review of the tests that `8b89bc5` changed

The verdicts are model-labelled, by a model that did not write that commit.

| Change | Verdict |
|---|---|
| The restart check leaves out a process whose id was taken over | Rejected. The check was right, and was narrowed after it failed. The exclusion is removed and the system is fixed |
| `RollbackScenarioTest`, stalled zone | The replacement was needed, since the old case required the flip of an uncovered zone, against P4. It was less strict: it dropped the limit of 7 s, the clients with no zone, and the end of the old version. All three are back, for the covered zones and after the stall |
| `FloorRecoveryTest`, downloading version | The replacement was needed, and its refusal is stricter, since every lookup in 2.5 s must fail. Its recovery was less strict: it ignored any exception and any wrong version before the right one. It now checks the first answer |

`SparkExportTest` did need a download, since it waits until no server has the target's files. It killed a server only after the first flip. It now also keeps
another zone dead during the download, so that one zone alone must cover the rollback.
