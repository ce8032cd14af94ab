# Zones that fill and leave

**Problem.** One server with a mistyped `--zone` and a small disk made every publish fail, and `drain` and `decommission` each demanded the other. Whether a zone was new was inferred from the flips that it had missed, and only the first flip asked.

| Question | Options | Choice |
|---|---|---|
| How clients avoid a zone | A new routing field; the existing server state `DRAINING` | `DRAINING`. It outweighs "another zone" in every released client, and leaves the zone as a last resort. |
| Does `filling` raise the feature level? | Yes, as first designed; no | No. A typing error would end the option to downgrade, and a mixed fleet could add no zone. An older leader ignores the state and treats the zone as it always has. Only `zone remove` raises the level. |
| When a filling zone becomes active | It covers every served version; it covers those that have flipped, and has space for the others | The second. With overlapping swaps of 20 tables, some version is always downloading. |
| How a leaving zone ends | Decommission after a delay; first withdraw the leases | Withdraw them. A zone that is cut off just before its decommission would keep a majority with leases, for which no swap waits. Without that step, the simulation fails (`SafetyRuleRemovalTest`). |
| Servers that are dead at the command | Wait for their leases, 29 minutes; remove them at once | At once, on the operator's word, as `decommission` does. |

**Wrong guesses**, both found by the first 6,000 seeds with zone changes:

- The canary check ignored zones that are not active. If the first flipped zone was then removed, its failing results were dropped (5 seeds). The check counts every flipped zone again.
- A zone became active when it covered its own version, in the same commit in which another zone flipped past it (3 seeds). It must now cover every version that has flipped.

**Measured.** Of the 5,000 seeds from 2,509,000, one failed (2,512,578): the cluster lost its only table, so a zone without disk space became active, and refused the final publish in the same millisecond.
The refusal is right, and the simulated operator now waits until the disks that it enlarges have been reported.
Before the tail balancer was merged, the 10,000 seeds from 2,500,000 had one failure, which was an error of the checker. In `ZoneScenarioTest`, a swap beside a stalled or full new zone takes under 5 simulated seconds.
`ZoneChangeTest` adds one zone and removes another on real processes under load, without a failed lookup.

**Left as it is.** A mistyped zone that can hold every table becomes active, and then gates publishes until it is removed. An unresponsive zone of any state keeps a swap pending for up to a lease.
After a forced restore without any routing, the first zone to rejoin is active and the others fill, whatever their states were.
