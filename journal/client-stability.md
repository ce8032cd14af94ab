# A client that stays stable with thousands of instances

**Problem.** With 2,001 sparse clients, release 0.2.0 lost up to 23% of its lookups without a fault, and never recovered from a one-second dip of a shared link.
The rules of flow-control.md compared fresh latency samples with stale ones, failed over without a budget, and pinged slow servers. Commit e57dd80 replaces them;
docs/internals/lookups.md has the new rules.

The queueing model came first. Commit 6c96583 has the shared link, parallel disks and seeds with the rules of 0.2.0, and 36 of its 79 cases fail with one seed.
After a dip, 29-100% of sparse clients' lookups failed. Shared slowdowns caused up to 2 pings per lookup. With 2 ms disks, packet loss gave a p99 of 200 ms.

## Every loop in which slowness added traffic

Real processes, `run-scenario congested-link clients=2000`, single runs. Each row adds to the one above, on one machine with ten cores for the run.

| Change | Capacity | Failed in the 10 s from the dip | Failed after that |
|---|---|---|---|
| Ejection by lost races, a charged budget, and less background traffic | 150% | 120,439; 14% extra requests, 17% cross-zone | 20,062 |
| Silence alone moves no lookup; timed-out answers raise the hedge delay | 150% | 49,717; 5% extra, 0.1% cross-zone | 0 |
| The same, with a tighter link | 125% | 125,459; 12% extra | 157,648, still failing after 20 s |
| An expired answer empties the budget; single keys never leave a full window for another zone; the window can reach 1 | 125% | 68,354; 6% extra | 0 |

The changes within a row were not separated.

- **Background traffic.** By calculation, keep-alives, reports and idle pings added 43% to the packets of a client with 7.5 lookups a second. That alone nearly fills a link with 50% spare capacity.
  Replies now stand for keep-alives, sparse clients report every 5 s, and idle pings come once a minute.
- **Moving is not free.** I first sent lookups to another zone after 450 ms of silence, since that adds no request. My explanation for its cost, not confirmed by a capture:
  a rarely used connection has a short retransmission timeout, so TCP resends each packet several times.
- **Time must not mint tokens.** The token that time restores, so that an idle client can leave a dead server, kept about 12% extra requests flowing while every answer came too late.

On the last row's code, 3, 600 and 2,000 clients at 150% and 125% failed no lookup before the dip or from 10 s after it (six separate 8-core machines, with up to 26% steal time).
The worst p99 after it was 3.6, 125 and 1.7 ms at 150% (echo 1.8, 7.6 and 4.5), and 2.0, 241 and 33 ms at 125% (echo 6.8, 23 and 1.5). On the quieter machine, 2,000 clients at 125% had 3.6, and an echo 2.1.

## A budget is not enough

Wrong guess: three tokens per client cannot cause a storm. In the model, an ordinary fluctuation of the link made every client hedge at once, which doubled the load and raised p99 to 60-420 ms
without any dip. The share of lookups hedged at any instant must stay below the spare capacity, and a sparse client can bound that only by probability.

| Who gets a prompt hedge | Model, no dip |
|---|---|
| Every late lookup | 8% extra requests with 600 clients and 26% with 2,000, at both capacities |
| A server that answered late in the last 500 ms | Stable at 150%; 6% and 24% at 125% |
| **A server that lost a race, or gave the last two late answers** | Stable at both |

Other servers are hedged after 16 ms. With 10 ms, one real run at 125% had a p99 of 141 ms before the dip, and one with 20 ms had 1.6. The cost is that each client's first lookup to a dead server waits that long, which shows in p99.9.

## The rival: degradation in the routing

In commit e72961b a server leaves rotation through its heartbeat when a disk is congested or it resends 2% of its segments, and clients hedge but eject nothing.
Nine servers and 2,001 clients ran on separate machines with TLS, at 54,000 lookups a second. The figures are the faulty zone's p99 / p99.9 in ms, from single runs with 17-42% steal time. No lookup failed.

| Fault of one server | Ejection | Reported degradation | Client of 0.1.0 |
|---|---|---|---|
| None | 5.5 / 8.8 | 18 / 81, with half of the zone's answers from other zones | 22 / 42 |
| 12 ms of delay | 11 / 15 | 20 / 26 | |
| 5% packet loss | 7.8 / 19 | 9.6 / 20 | |
| Cut off | 19 / 80 | 22 / 164 | |
| Slow disk | 9.2 / 25 | 205 / 446 | 43 / 72 |
| Repeated stalls | 18 / 93 | 8.6 / 17 | |

The rival cannot see delay, and left rotation without an injected fault. It is a small prototype, and was not tuned.

## Ablation

Each of 31 rules or constants was disabled in turn, in the model with one seed, on a draft that failed 3 cases. Failed cases without the rule:

| Rule | Cases |
|---|---|
| Ejection | 21 |
| No duplicate between two congested servers; duplicates of overtaken lookups | 15; 15 |
| Preferring another zone for a late duplicate; the long delay of unsuspected servers | 13; 12 |
| Preferring a window with room; a reserve of three tokens instead of two | 9; 8 |
| Two late answers in a row; the shorter delay of probes; clamping outliers | 7 each |
| Scaling the delay with the reserve; faster adaptation after a slow duplicate; holding a batch behind a long round trip | 6 each |
| Eighteen others | 3 to 5 |

Five changed nothing and were removed. Nine seeds then showed that two of them matter, and they returned: rescuing the last keys of a batch, and moving a delayed batch away from a slow server.
So one seed is too few for this method, and the thirteen small effects are weak evidence. The policy did not become smaller than that of 0.2.0.

## Bulk traffic and overload

Beside 10,000-key batches, 37% of the answers still crossed zones, because an idle remote replica won races against the client's own backlog. Treating such a server as unsuspected gave 0.0%, but failed three model cases.
A hedge delay of at least 8 ms while bulk lookups are in flight passes them, and gave 2.5% on a busy machine.

With a throttled disk (5,000-6,000 reads a second, nine clients), goodput at 200% and 300% was 92-104%, with at most 1.044 requests per lookup and no failure from 1 s after the overload.
With CPU-bound servers, batches reached 101-105%, but single keys only 77% at 200%, and 31% at 300%, where the load generator was saturated.

## It fails with 336 servers per zone

`run-scenario thousand-servers` on commit e72961b: 1,008 server processes on 36 machines, 2,000 clients in 72 processes, TLS and 500,000 lookups a second.

- With eight clients of a process connecting at once, `build()` failed at its 10 s limit. The second attempt connected two at once and allowed 120 s.
- All 20 tables reached the new version through the faults. But **23-46% of the lookups failed** on the six load hosts that I read, starting in the warm-up, with up to 1.4 requests per lookup. None of their answers was wrong.
- All six ran out of file descriptors. A process had 28 clients, and so 9,400 connections in its own zone.
- The probable cause, not confirmed: hedges open connections to other zones on demand, each with a TLS handshake, and e57dd80 keeps those for ten idle minutes instead of one. That is another loop in which slowness adds work.
  The model has neither the cost of handshakes nor a descriptor limit. No older client ran as a control, so overloaded hosts are not ruled out either.
- Next to try: no prompt hedge to a server without a connection, and a budget for connections that open on demand.

One server machine was lost, so the runner made no summary of all hosts. An earlier set-up of this run failed while my model tests were loading the leader's machine.

Two attempts to reproduce it on eight cores (commit 5a8cc3e1; 600 clients, TLS, 14,000 lookups a second) saturated those cores, and most lookups failed in both. Neither had a control.

- With 102 servers there were 1.21 requests per lookup, and failures took up to 123 s to be reported.
- With 36 servers there were 1.01. A heap inspection during the warm-up took 15 s and disturbed this run. Just before it, the cores were already saturated, and the compiler threads of a load process were running.

So cold JVMs on too few cores are a second suspect. The next attempt should start at a low rate until the code is compiled, and give the load its own cores.

## Handshakes are the remaining loop

The model now charges a handshake as much as 30 lookups (`TlsBenchmark`: 1.6 ms in the client and 0.9 ms in the server). `LargeClusterTest` has 336 servers per zone, 60 clients that start together,
250 lookups a second each, and 50% spare capacity. Each row is one seed. The model never reconnects, so it overstates how long the first two rows last.

| Client | Servers marked down after the start | Failed with 40 ms of jitter on all servers, 40 s after the start | Failed when a zone is cut off, 240 s after the start | p99.9 with one slow server |
|---|---|---|---|---|
| f34a76ca | All | 100% | 100% | |
| Hedges open a connection only for a lookup at risk | All | 100% | 100% | |
| That, and at most 32 handshakes at once at the start | None | None | 92% | 100 ms |
| The limit of 32, and one fallback group opened in the background, without the rule for hedges | None | 20% | None | 1.3 ms |
| **All three (55a75df9)** | None | None | None | 1.3 ms |

So there were three loops. Handshakes that start together time out together and are repeated. A slowdown causes hedges, and each opens a connection. A zone failure needs 336 handshakes per client at the moment of least spare capacity.

I had planned a token budget for connections that open on demand. I did not build it, because any rate low enough for a slowdown is too low for a zone failure; only connections that are already open serve both.
The cost is twice the connections. They get no pings, which by calculation would add 28% to the requests of a client with 27 lookups a second.
The background connections take 168 s to open, and a zone failure within that time still causes a burst of handshakes.

### On 1,008 processes it still fails

`thousand-servers keys=200000000 partitions=336 rate=54000`, with 36 four-core server hosts and six eight-core load hosts, each with 333 clients in 14 processes. The servers' compiler threads ran at nice 19.

| Concurrent handshakes per client | One load host |
|---|---|
| 32; its compiler threads at nice 19 too | 120,000 connections opened in about 90 s, of which 22,000 remained. I stopped the run. |
| 4; normal compiler priority | Nine in ten connections remained, and its own zone was connected after about 120 s. |

The second attempt then sent lookups, with load and server hosts already saturated. **42.5% failed**, in every window, and none of 5.7 million answers was wrong. There were 2.9% hedges, 2.8% cross-zone answers, and no descriptor error in the logs that I read.
The load host opened 1,200 to 1,600 connections a second, of which about 400 remained, and the generators used 1.1 ms of CPU per answer. Two server hosts no longer ran `jstack` within 4 s, and the runner printed no summary;
the figures are from `bench check` on the load hosts' histories. No older client ran as a control. The background connections add 667 handshakes a second to such a host, so they made its shortage worse.

### A fourth loop: abandoned handshakes

A handshake that times out is repeated, and the limit of four does not count reconnects. This command shows it in three minutes, with nine cold servers on one core (the runner scales the core counts down to the eight that it was given):

```
run-scenario congested-link link_capacity_percent=0 tls=true clients=2000 rate=3000 connect_threads=500 client_settings=bootstrap_timeout=120s \
  server_cores=2 load_cores=6 server_java_options=-XX:ActiveProcessorCount=1 'node_settings=lookup.threads=1 lookup.warm_up_lookups=0' echo_steps=
```

| Variant, one run each | Open sockets of the 18,000 needed, handshakes included | All clients started |
|---|---|---|
| Handshakes in arrival order | About 5,300 | No |
| **Started handshakes first, then the newest (`HandshakePool`)** | 8,000 to 16,600 | No |
| That, and a backoff of 5 to 40 s after a handshake times out (not committed) | 6,500 to 10,100 | No |
| That, without the handshake threads' yield (not committed) | 4,900 to 10,300 | No |

The handshake threads had about a sixth of the servers' CPU time; the compilers, the accept threads and the lookup loops had the rest.

Newest-first was a wrong guess. `ss` showed 2,300 connections in each server's kernel accept queue, and thread dumps showed the handshake threads idle. The accept loop is as busy as they are,
so the backlog forms before the pool, and the server took connections from it that clients had already abandoned.

| Variant, one run each | Connections opened for the 18,000 needed | All clients started |
|---|---|---|
| 3baf3cd7 | 259,000 in about three minutes, and rising | No; stopped |
| A handshake timeout of 30 s in place of 5 | 50,000 in 130 s, and rising | No; stopped |
| That, and the server accepts its whole backlog at once (not committed) | 24,000 in 75 s, and rising | No; stopped |
| **A timeout of 120 s, in arrival order** | 18,000, within 1% | Yes, after about 270 s |

So the order is deleted; 44bee589 has it. That one core could not then carry the lookups, and showed a fifth loop: after 5 s of silence the clients replaced 13,000 established connections.
A client now keeps a silent connection while the server's kernel acknowledges its packets. I first used `TCP_USER_TIMEOUT` for that. It also ends an idle connection after one lost keep-alive probe,
which closed 74 connections a second in the run below. `TCP_INFO` gives the same evidence without that effect.

### 1,008 servers on one machine

`run-scenario large-cluster`: 84 server JVMs and 84 load JVMs on 32 cores, TLS and 10,000 lookups a second, in single runs. The machine completes 3,000 to 4,300 handshakes a second, and the clients need 672,000 for their own zones.

| Client | Result |
|---|---|
| Keeps its handshakes and connections | About 90% of the connections remained. But 55% of the lookups failed in 260 s: they began before the zone was connected, and background handshakes then kept all cores busy. There were 1.4 requests per lookup, by calculation mostly idle pings |
| Also delays each background connection by 20 times the last handshake's duration, and sends no idle pings. The harness waited for the own zone | The machine stayed 5 to 11% idle. No lookup failed in 300 s, with 1.002 to 1.006 requests per lookup. 90 failed in the warm-up and 34 in the 20 s after; model tests shared the machine. Killing a zone, with under half of the background connections open, failed about a quarter |
| **Also waits in `build()` while handshakes progress, and uses `TCP_INFO` (31100f9e)**. All 2,000 start at once | None of 885,370 failed, with 1.004 requests per lookup. About 1,500 of 808,000 connections closed. Starting took 220 s, with `bootstrap_timeout=900s` |

With 200 clients at 5,400 a second, on the last row's code without the wait in `build()`, 66,000 lookups failed in the first 30 s and none later. The steady p99 was 2.9 ms.
A whole zone that stalled, was paused and was killed gave 17, 21 and 191 ms. The first two are the 16 ms that each client waits for its first lookup to each server. The third coincides with 31,000 connection attempts, and was not profiled.
No older client ran as a control.

## 2,000 clients at 125%

`congested-link clients=2000 link_capacity_percent=125`, on twelve cores of a shared machine, with each second's counters printed. In the dip's first second the clients sent 6,200 hedges, more than two each, before any answer could show that the queue was shared.
Each went to an idle connection, and TCP resent 38,000 segments in two seconds, where the echo resent 17,000. The round trip passed 2.5 s. Clients then replaced their routing sources, which added up to 2,600 pings a second.

| Client | Requests per lookup in the 10 s from the dip | Failed after that |
|---|---|---|
| 368f9775 | 1.088, 1.097; 1.083 after ten idle minutes | 567, 76,037; 9,036 |
| The source timeout grows with the last answer's latency | 1.055, 1.073, 1.063 | 34,085 (congested before the dip), 159, 64 |
| It grows with the hedge delay, and a slow duplicate that loses empties the budget | 1.035, 1.034 | 0, 0 |
| It grows with the usual latency, such a duplicate leaves one token, and queues of up to four are not shed | 1.048, 1.048, 1.046 | 0, 30, 0 |

Emptying the budget failed two model cases, one of them with 31% errors after a zone failure. Leaving one token did not lower the first second's hedges. So 3baf3cd7 has neither, and is otherwise the last row with queues of up to eight.
The last latency falls before the servers' heartbeats recover, so it gave a second wave of replacements. The failures "within 113 ms" were lookups shed from a queue of one.

With every server stopped for 12 ms of every 50 and 2,000 clients, no lookup failed, with 1.037 requests per lookup and 2.6% cross-zone; the client of 0.2.0 had 1.253 and 11.8% (one run each).
With nine cold servers on one core, both clients lost most lookups. Some forty compiler threads left each lookup loop 2% of that core.

### The exception for 450 ms of silence

Two tests of a paused link had been changed after they failed. A new one states the goal itself: no lookup fails within 450 ms of a reply to its client. With a pause of 400 ms, 3baf3cd7 broke that in two ways.

| Cause | Failures per seed | Change, each of which removed only its own row |
|---|---|---|
| A round trip over half of the timeout shrank the window to one, so the next lookup needed two round trips | 94 to 142, with 2,001 clients | The window shrinks from 7/8 of the timeout |
| All replicas were silent for 450 ms while other servers answered as late | 2 to 3, with 3 clients | The limit is at least twice the last answer's latency |

The second change first had no bound, and the promise check found that one very late answer then delayed fast failure by 5 s. Since 82dae057 the limit is at most 900 ms, and is extended only while replies arrive.

On 31100f9e with 16 cores, 2,000 clients at 125% failed no lookup from 10 s after the dip in four runs. The p99 of the next 10 s was 606, 40, 0.39 and 0.57 ms, and 0.5 or less after that; an echo had 1.8.
But **73,000 to 112,000 lookups failed in the 10 s from the dip**, with 1.06 requests per lookup. The echo has no timeout, and its p99 then was 1,016 ms, so it too was at the limit.
With `hedge_budget=0 failover_delay=900ms` the result was the same, so prompt hedges are not the amplifier. That leaves the duplicates of lookups that are about to time out, and TCP's retransmissions.
With 600 and 3 clients, 31 and none failed in the dip, and none after it.

## Faults during swaps, at full size

`run-scenario faults warm_up=20 -- clients=9 -- clients=2001` on 31100f9e, one run each on 32 cores. No lookup failed in 45 million. The figures are p90 / p99 in ms, and nine clients are in limits under every fault.

| Clients | Steady | Swap | Slow disk | Delay | Loss | Stalls | Pause | Cut-off | Kill | Rolling restart |
|---|---|---|---|---|---|---|---|---|---|---|
| 9 | 0.5 / 1.4 | 0.7 / 2.0 | 1.6 / 3.1 | 1.6 / 2.7 | 1.6 / 2.7 | 1.0 / 2.5 | 1.5 / 2.5 | 1.6 / 2.6 | 1.5 / 2.1 | 1.5 / 2.1 |
| 2,001 | 0.7 / 1.2 | 3.6 / 33 | 2.3 / 5.8 | 2.1 / 4.3 | 1.9 / 4.7 | 2.2 / 5.2 | 2.0 / 6.2 | 2.1 / 5.2 | 3.8 / 22 | 2.6 / 7.6 |

With 2,001, the worst periods are the first swap without a fault (33 ms) and the kill (22 ms). A load process then holds 667 clients, which all decode each routing change, and it reached 357% of the four cores that are its share.

## 2,001 clients on separate machines

`sparse-clients keys=10000000` on 3ee5af28, one run each, with up to 33% steal time. No lookup failed. The p99 was 19.6 ms with TLS (echo 14.5) and 24.1 without (echo 17.9): 1.35 times the echo in both, against a goal of 1.25.
There were 0.2% and 0.4% cross-zone answers. With TLS, p99 / p99.9 were 19.6 / 34 without a fault, 23.2 / 36 with stalls, 32.5 / 136 with a slow disk and 30.3 / 88 with a killed server.
The network faults started 8 s after their labelled windows, so their latencies are not valid.

## Open

- The test of the 450 ms exception counts silence per client. With 2,001 clients, a pause of 300 ms still fails 18 to 24 lookups, although some client hears a reply within 428 ms.
- If all servers stop again directly after answers that had expired, the retry budget is empty. In the model, lookups then take about 100 ms to fail, with or without the extended limit.
- `SocketConnection.isHostReachable` was checked on real processes with pauses and partitions, and has no test of its own.
- The model's batch cases have little margin. Goodput is about 90-92% against a limit of 90%, and small changes move single cases across it: bulk delays of 5 and 10 ms failed one and two cases at 88.6-89.8%.
  Constants were tuned with the committed seeds in view. On drafts, one or two of nine seeds lost some batches of 2,000 keys beside a mostly stopped zone.
- With 600 clients at 150%, one of three runs on 3baf3cd7 had a p99 of 451 ms and 22% cross-zone answers before the dip. The other two had 23 and 30% cross-zone answers during it, where a run of 368f9775 on another machine had 5%. Neither was traced.
- With a whole zone killed, that zone's p99 rose from 9 to 33 ms, with no failed lookup. The cause was not profiled.
