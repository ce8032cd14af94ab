# A server on a reused address was avoided, and a snapshot threw the wrong exception

**Found by** a model testing the clients (`clients-10`, `clients-18`).

**Reused address.** All lookups of zone `a` went to zone `b` after its server had restarted on a dead server's address. Both routing entries shared one endpoint,
and the later entry overwrote its state and zone. An unavailable entry now gets no endpoint if an available one has its address.
The test is `StaleStartTest.clientStaysInItsZoneWhenAServerHasTakenOverADeadServersAddress`.

**Snapshot.** Reading a table outside the dataset waited for the timeout and threw `VersionUnavailableException` if that table's version was lower than the snapshot's.
The snapshot passed its version as the token, and checked membership only after an answer. Such a table now gets no token, so the check is reached, and an unknown table still throws
`UnknownTableException`. The test is `CallArgumentTest.snapshotRefusesAnOutsideTableWithALowerVersion`.

Neither fix has a cost.
