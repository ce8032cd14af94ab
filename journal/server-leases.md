# Leases, the override and restarts on the server

## The real 30-minute case

```
bin/maven -pl integration-tests -am verify -Dtest=IsolatedServerTest -Dflipstore.test.deadline=30m
```

One of four servers was cut off from the coordinator, but not from clients, just before a publish that it never
heard of. Asked directly for the old version every 100 ms, it first refused 1,762.2 s after the publish, 37.8 s
before the deadline. That is the 98% lease less the 0.1% allowance for clock drift. The other servers finished the
swap in 11.6 s. Clients got 883,376 answers with no error, wrong answer or regression. After the network healed
the server caught up and served again. One run.

## Which version an expiry error names

Naming the next higher version whenever a lease is missing was rejected: a new leader may withhold a lease
that it cannot bound, and clients would move to a version that is not staged. A server names a successor only
if it held a lease on the old version and holds a longer one on the successor.

## The override

- It goes to the servers directly, since it must work with no quorum.
- It carries the newest routing that any server has. With only its own stored routing, a server with an old disk
  would return to a retired version.
- It ends at the first answered heartbeat and is not stored. The alternative, a stored override that lasts its whole
  duration, could be set before planned work, but a forgotten one would silently void the deadline.
- Heartbeats report leases without it, because a new leader takes them as evidence of earlier grants.

## A rolling restart failed two lookups

It passed on 32 cores and failed on 2. By the logs, a restarted server reported ready at its first answered
heartbeat, while the routing still listed it as unavailable, and the next server was stopped 6 ms later. The client
treated the first as down until its reconnect backoff ended, up to 3 s on, and in that time its partitions were
handed back to it. Readiness now waits until the routing has listed the server for 2 s, and a client reconnects as
soon as the routing lists a server as serving again.
