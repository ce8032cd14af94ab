# Hot keys end in the client

## The problem
All lookups of one key go to one server per zone. One hot key took the p99 of the other keys on that server to 125-253 ms.
No server can fix this: half of 500,000 lookups/s is 83,000/s for each of three servers. A version is immutable, so a client can repeat an answer.

## What is hot
A fleet has 2,000 clients at 250 lookups/s. A key that each reads three times a second is hot for its servers, and hardly repeats in a client.
These options were compared by reasoning, and only the last was built.

| Admission | Why |
|---|---|
| A rate in the client | Any threshold is wrong for either a slow client or a gateway. |
| A hint from the server | It arrives only once the server is in trouble. |
| Every key | Each uniform lookup pays for an entry and a copy, and every key stays in memory for a second. |
| A key that recurs before its fingerprint, one of 2,048, is overwritten (chosen) | It selects by share of the traffic, at any rate. Other keys cost one array store. A new hot key costs one more lookup per client. |

`AnswerCacheTest` plays one such client, with half of its lookups for a key that changes every 3 s: of each key's 375 lookups, 4 to 5 reach a server.
Extrapolated to 2,000 clients, that is about 1,000 lookups/s for each of three servers, in place of 83,000. All clients meet a new key within milliseconds, and would refresh it
together each second, so an answer lasts a random 75 to 99% of its time.

## How long an answer is valid
- **The lease.** Leases end 2% before the deadline, which covers a second only for deadlines of 50 s or more. So the client relies on no margin: each reply
  states the remaining lease. A server of 0.4.0 states none, and its answers are never cached. The lease is in the answer's own frame, since a separate frame could be in a lost datagram.
- **The version rule.** The cache sits between version selection and the sender, and a hit completes through the same code as a reply. It needed no rule of its own.
- **Drop, purge and suppress** wait one second after the servers have confirmed. The wait is in the command, so it also holds under a leader of 0.4.0. A caller of the HTTP API must wait itself.
- **Revocation.** A refused token empties the cache. A client that is cut off repeats answers that it already had for at most a second.
- **A shared gateway** checks the caller's right before the client is asked. Entries still belong to one token, because a hit would tell one caller which keys another reads.

A hit completes on the event loop. On the caller's thread it would save a wake-up, but a program that starts its next lookup in a callback would recurse for a whole second and overflow its stack.

A joined call waits for the entry, not for the other call, and for at most 20 ms. So it takes over no failure or timeout, and needed no hook in the retry policy.

## What servers still see
The first lookup of every key in every version reaches a server, and the canary check counts each key once. Warming repeats the hits that the server sees, which are the load that it will have after the flip.
A refresh carries the number of hits since the last one, for `top`.

## Measurements
Three cores of a machine with a load average of 33 ran three servers, the coordinators and 12 clients at 250 lookups/s, with 300,000 keys. Even and skewed traffic alternated.
No lookup failed, and no answer was wrong.

| Traffic | Requests per lookup | Steady p99, ms | Worst p99 in a swap, ms |
|---|---|---|---|
| Even | 1.00 | 11.6, 6.8, 8.6 | 36, 103, 142 |
| Half on one key, which changes every 3 s | 0.51 | 7.6, 4.8, 4.4 | 100, 20, 120 |
| The same without the cache | 1.00 | 6.8 | 115 |
| 30% on a table of 20,000 rows, 99% absent | 1.00 | 5.6 | 125 |

The request count is the result. The swap columns show saturated cores, and one pair (100 against 36) misses the goal of 1.25 times. This set-up cannot overload one server, so only a full-size run can show the tail.
A first attempt at 8,000 lookups/s saturated the cores during a swap, and failed 6% of the lookups of even traffic.

With uniform keys, the cache had 0.9% of the samples of a gateway at 15,000 lookups/s. With 32 pipelined lookups over only 200,000 keys it had 3.5%, and four alternating pairs of runs cost 3 to 8% more with it.
That is over the goal of 3%; there 1% of the keys recur and get entries. With 100 million keys the difference was within the noise (14.4 to 17.0 µs with it, and 14.3 to 16.2 without).

## Explaining a lookup
The same 8 bytes of a reply hold the time in the server's queue and disk. Every reply has them, because nobody knows in advance which lookup will be slow.
A trace is built afterwards from the attempts that the retry policy keeps anyway, so the Java client pays one comparison for a fast call.
The gateway builds one for each HTTP lookup, which with its formatting had 1.3% of its samples.
