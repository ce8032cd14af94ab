# Where ticket keys live, and when they change

**Problem.** Every server must accept every client's ticket without state per client, so all need the same keys, through changes of leader and beside coordinators of 0.4.0.

| Question | Options | Choice |
|---|---|---|
| Where they are stored | A document of their own, or a property of the `events` document | The property. 0.4.0 fails on an unknown document, but ignores and then drops an unknown property, which costs each client one new ticket. |
| Who makes them | The reconciler, or the leader loop | The loop. The reconciler stays deterministic, and nothing that builds a routing, a status or a snapshot for the bucket holds a key. |
| How a key's age is known | A wall-clock time; a timer from the start of each term; the time under leaders, stored in steps | The last. A wall clock can jump, and counts an outage in which no server received the next key. With a timer per term, a leader change every 59 minutes stops rotation. The steps cost one small write a minute. |
| A server's restart | Keys on its disk, or in its first heartbeat response | The response. It needs that for its leases anyway, and hundreds of disks would otherwise hold the keys. The cost is that a server which restarts without coordinators, under a lease override, has none. |

The next key is distributed for one whole period, which is never shorter than `swap.deadline`. That needs one timer instead of two, and servers hold four keys.

Whether a server accepts datagrams is in its stored record. As soft state it would be false for every server at each change of leader.
