# When to repeat a slow server's downloads

**Problem.** A swap on 30 machines with no fault moved 349 GB where the replicas needed 304. Healthy virtual machines differ by a factor
of 2 or more, and a server under half of its zone's median had all of its remaining partitions assigned to a second server. Both
downloaded them in the same order, and the rebalancer later moved the winners' extra partitions back. Pacing by measured latency widens the spread.
A moved partition also loses the base of its patch.

| Option | Result |
|---|---|
| Never repeat unless the deadline is at risk | Rejected: a server at 5% of the median would stretch a one-minute swap to twenty |
| Let the second server work from the end of the list | Not built: it saves the duplicates, but not the later rebalancing |
| Repeat under an eighth of the median, or under half when the rest would take over a quarter of the deadline | Chosen |

In the simulation, with every fourth server at 30% of the others' rate, the old rule downloaded 23% more than needed, and the new one
under 2% more. The cost is that such a swap now lasts as long as its slowest healthy server.

## The long tail

**Problem.** On 300 servers, half had finished at 60 s, 90% at 80 s and the last at 120 s. The last were on four slow machines, too fast to be stragglers.
Six of them had also been given 12 to 29% more work, probably because a straggler's partitions went to the servers with the fewest partitions, whatever their speed.

| Option | Result |
|---|---|
| A lower threshold for stragglers | Rejected above: repeats cost 23% more bytes |
| Place partitions by each server's speed | Not built: speed depends on the lookups and on the other servers of the machine, and the placement also decides the lookups' balance |
| Even out all predicted finish times | Not built: half of the servers would lose patch bases in every swap, for time that the deadline does not need |
| Give a straggler's work to the server that would finish it first | Kept. Alone it gains 3 to 8 s when servers stall, and nothing otherwise |
| **Servers that are about to be idle take partitions from those that will finish after 90% of the fleet** | Chosen (`TailBalancer`) |

The partition changes its owner at once, which is safe because the owner does not have the file. Waiting until the target is nearly idle means that only the slow server's rate must hold for long.

`DownloadTailSimulationTest` with `-Dsimulation.serverCount=300 -Dsimulation.seedCount=3` has five servers per machine, machine speeds between 0.74 and 1.35, and four slow machines. With those at half speed, the old rules give the measured tail.
Times are simulated seconds, as ranges over the seeds.

| Slow machines | Before: 90%; last | Choice of target alone | After: 90%; last | Bytes over the need, before; after, in the swap |
|---|---|---|---|---|
| None | 76-78; 83-84 | the same | 74-76; 77-79 | 0; 0.1% |
| Half speed | 80-81; **123-125** | the same | 78-79; **81** | 0; 0.4% |
| A fifth | 80-81; **304-308** | the same | 77-78; **80-81** | 0; 0.5% |
| Half speed, and four others stall for 21 s | 87-100; 130-134 | 88-97; 126-127 | 82-91; 86-97 | 3.6-4.7%; 3.4-4.5% |

The last table was live within 3 s of the last download in every run, without lookups and so without a soak. Placement was not a cause: the fullest server held 1.015 times the mean.

**Costs.** The rebalancer moves the partitions back afterward: 3% more bytes at half speed, and 6% at a fifth. The fullest server then holds 1.05 times the mean, but up to 1.35 times for the first minutes.
The model downloads one file at a time, and a server four, so a real move discards more partial files. Nothing moves if over a tenth of the servers are equally slow, or in a fleet of fewer than ten.

## A slow start that many servers share

**Problem.** With a quarter of a core each, 150 of 306 servers had downloaded nothing 10 s after a publish, while they read 20 manifests with cold code. A rate of zero always made a straggler, so 2,900 reassignments followed.
In an earlier run, the swap downloaded a third more than needed, on saturated machines.

If over a fifth of a zone, and over eight servers, have no progress in their first window, they now get a second one. A shared stall that lasts, such as a bucket outage, is found 10 s later than before.
In the simulation, with half of 75 servers stopped for the first 14 s, the bytes over the need fell from 18% to none. It has not run on the real machines.
