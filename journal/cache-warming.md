# Warming the record cache before a flip

**Problem.** A flip emptied the cache at once. Where the disk alone could not carry the load, lookups failed until it had refilled.

The canary's sample was too small to serve as the list of hot keys, and a second list would duplicate the cache. So the warmer scans the
cache itself, and the two share only `KeyProber`. A warmed entry gets its source's frequency and displaces only less frequent entries.

Figures are from `measure-cached-flip` on 8-core virtual machines.

| Step | Result at 100,000 lookups/s of 200,000 records |
|---|---|
| One blocking reader (`ed53710`) | Swap p99 0.56 ms against 0.36, but the flip waited its whole 30 s |
| Four readers, halving their rate after a 10 ms read and adding a tenth per second | Still 30 s. Wrong guess: that slow reads are rare. Outliers held the rate at its minimum |
| **The same, doubling per second** | The swap takes 17 to 19 s. p99 1.8 to 2.5 ms, against 0.4 to 1.4 when steady |

That disk could almost carry the load, so the release only reached 2 to 32 ms there. With the disk limited to 20,000 reads/s, and 60,000
lookups/s of 100,000 records, in alternating runs:

| | Failed lookups | Worst swap p99, ms | Worst steady p99, ms |
|---|---|---|---|
| `1a36fec` | 110,195; 113,582; 114,298 | Over every limit | 14.8; 13.4; 16.0 |
| With warming | 0 | 13.2; 25.9; 2.2 | 1.6; 2.9; 1.9 |

The goal of 1.25 times the steady p99 held in one run of three. The cause of the others was not isolated. One candidate is that the
warmer finds a rate-limited disk's limit only by reaching it.
