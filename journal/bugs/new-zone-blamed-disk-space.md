# A new zone reported a lack of disk space while its servers joined

A model that followed the guide added a zone with an empty disk of 70 GB for a table of 51 MB. `zone list` said "no replica group has disk space for version 5 of table bench yet".
The leader places nothing until no server has joined for `swap.settle_time`, and the message inferred a full disk from the missing placement. A large zone would show it for as long as its servers start.

The reason is now "waiting for servers to finish joining", as for a publish. The old one can still appear for the second until the rebalancer's next run.
Test: `ZoneScenarioTest.newZoneReportsNoLackOfDiskSpaceWhileItsServersJoin`.
