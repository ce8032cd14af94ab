# Fixed lookup loops, and what else holds them

## The loop scaler

**Problem.** The scaler kept connections on as few event loops as the load allowed ([server-cpu.md](server-cpu.md)). It was chosen on CPU and
p50 alone. Every per-connection task had to follow its connection between loops, and a move held the connection's input back.

`compare-loops` in commit `b4eb598`, which also holds the scaler, gives one server 8 cores of a 32-core virtual machine, 8 loops and 10 million
records. 100 clients send 25,000 lookups/s: uniform keys for 8 s, then Zipf keys for 17 s with two one-second bursts of five times the rate.
Variants alternated. Each cell lists the runs, with latencies in ms.

| Host | Loops | Steady p99 | Steady p99.9 | Steady cores | Bursts p99 | Bursts p99.9 |
|---|---|---|---|---|---|---|
| Quiet | Scaler | 5.2, 1.8, 4.5 | 8.9, 4.9, 8.8 | 1.4, 1.5, 2.0 | 3.8, 3.4, 4.1 | 7.5, 8.1, 8.0 |
| Quiet | Fixed | 2.9, 2.7 | 6.1, 5.5 | 2.0, 2.2 | 3.2, 4.7 | 6.8, 7.9 |
| With steal time | Scaler | 4.9, 3.7, 2.3 | 7.6, 5.6, 4.6 | 2.1, 1.9, 2.1 | 20.0, 10.9, 5.1 | 27.6, 18.2, 11.4 |
| With steal time | Fixed | 4.7, 1.6 | 7.4, 3.5 | 2.1, 2.1 | 14.7, 6.0 | 23.8, 16.6 |

A port conflict in an earlier form of the script lost one fixed run on each host, and every run with two fixed loops. So a smaller fixed count is not measured.

The ranges overlap, and bursts show no difference. The scaler saved up to 0.6 cores on the quiet host and almost nothing on the other, and it had the two worst steady tails
of the quiet host. That does not show an equal tail, so it is deleted. A connection now moves once, after its TLS handshake.

## Routing pushes and TLS handshakes

**Problem.** No lookup loop should be held for 1 ms by other work. `measure-loop-stalls` sends 10,000 lookups/s to a 4-core server, while
2,000 more clients connect to it with TLS, subscribe to it, and then receive two flips. The table has three alternating runs on a quiet host.

| | Before | After | Change |
|---|---|---|---|
| Worst one-second p99 before the clients connect, ms | 2.5, 2.6, 2.1 | 1.9, 2.3, 2.9 | |
| The same while they connect | 13.1, 11.3, 17.9 | 8.6, 8.1, 10.7 | Handshake threads use `SCHED_BATCH`, and yield after each task |
| The same through the flips | 25.5, 45.8, 31.6 | 6.9, 4.5, 3.7 | Pushes are 150 µs apart, over at most 300 ms |
| Seconds until all clients were ready | 5.4, 4.3, 4.6 | 4.3, 5.5, 5.1 | |
| Times that a loop's tasks took 1 ms or more | 359, 366, 356 | 278, 385, 376 | |

Both changes were in the same build, but each acts in a different phase. **The goal is missed:** the count of stalls did not fall.
A loop already stops running tasks after 0.3 ms, and the stalls average 3 to 4 ms, which suggests that another thread has the loop's core until the next timer tick.
That was not traced. A lower CPU weight for handshakes was not tried, because on a saturated server it could make connection attempts time out and repeat.
