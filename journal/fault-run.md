# Random faults on separate machines

**Problem.** Tests on one machine cannot drop unsynced writes or replace a machine.

**Set-up.** Commit `2772f48`, `deploy/benchmark/scenarios/faults.sh`: three zones, each with 4 servers, a coordinator and a load
host, plus a blob host and a publisher. Two clusters ran on the same machines, one with two replica groups per zone and one with one,
so both met the same faults. Each swapped two tables without pause, with a rollback as every fifth step, under 2,400 checked lookups/s.

**Faults.** 34, drawn at random, one at a time, over 572 s:

| Fault | Count |
|---|---|
| A zone cut off with its clients, both ways; one way | 5; 5 |
| A server cut off from coordinators, blob store and clients | 5 |
| Pause of a server; of a coordinator | 5; 4 |
| Power loss of one coordinator; all three; a server; the blob host | 3; 3; 1; 1 |
| Coordinator replaced by an empty machine | 2 |

| Result | Two groups | One group |
|---|---|---|
| Table swaps seen to go live during the faults (in the whole 22-minute run) | 46 (132) | 64 (190) |
| Swaps that failed | 0 | 0 |
| Answers checked | 3,202,547 | 3,202,010 |
| Wrong answers, regressions, failed lookups | 0 | 0 |
| Cross-zone answers | 0.009% | 0.64% |
| Status samples with a partition uncovered in some zone | 58 of 737 | 67 of 573 |

The leader counts a cut-off zone as uncovered although its clients are served, which would explain samples in that number. I did not match
each sample to a fault, so this run shows P4 only through the absence of failed lookups.

**Not covered.** The draw replaced no server machine, faults did not overlap, and no cut outlasted the 3-minute deadline. The
simulation and the tests on one machine cover those.
