# HTTP, configuration and credentials

**Problem.** Every process needs an HTTP port, configuration, TLS and tokens. None of it is on the lookup
path, but all of it is paid for in each short command and in each of 1,000 local servers.

## Choices made by reasoning, not measured

| Need | Chosen | Rejected |
|---|---|---|
| HTTP server | The JDK's, one virtual thread per request | Netty: heartbeats wait for a commit and peer uploads for the transfer budget, which blocking handlers express directly |
| HTTP client | `HttpURLConnection` | `java.net.http`: a selector thread per process, and no timeout per read, which is what detects a stalled download |
| Caller identity | Bearer tokens, stored as hashes in a file | Client certificates: rotation needs new connections. Tokens in the coordinators' state: servers could not authenticate an operator's lease override while coordinators are down, and a new cluster would need a second mechanism to start |
| Token check per lookup | One volatile read of an immutable snapshot; the decision is cached per connection | Hashing per request |

The cost of the tokens file is that operators must copy it to each host.

Three JDK defaults had to change: the server closes all but 200 idle connections, it leaves Nagle's algorithm on, and
the client silently repeats a POST whose response was lost.

YAML scalars are kept as text until they are bound to a type. With the parser's own typing, a zone named `no` is a
boolean and an access key `0123` is octal.

## What only a real deployment showed

- The first TLS cluster never got a leader. An embedded ZooKeeper does not register its certificate provider.
- With each host in its own network namespace, coordinators stayed in their election when reverse DNS gave another name
  than the certificate's, as it does in most clouds. ZooKeeper checks the connecting peer's certificate against its source
  address. Loopback tests could not show this, since every certificate names 127.0.0.1. That one check is now off; the
  CA check and the check of the accepting peer's name remain.
- An unsigned request could list the blob service's bucket. `SecurityTest` now tries every port anonymously.
