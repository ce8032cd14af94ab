# The first failures of an outage were plotted at its end

**Found by** a model using the console.

**How it showed.** With all servers paused for 20 s, the failures of the first 3 to 4 s were plotted 20 s late.

**Cause.** A server dates a report when it reads it. The client avoided connections that awaited a reply, but an idle connection to a paused server looked healthy, and the report waited in its socket.

**Fix.** A report with failures goes only to a server that has sent something since the first of them. Otherwise the client pings that server and keeps the counts, with their age. A timestamp in the report was rejected: it needs a baseline for each connection, and the client changes connections in just this case. A report without failures can still be dated late, and so can those of older clients.

**Cost.** One ping before a report with failures on an idle connection.

**Test.** `LookupReportingTest.failuresAreNotReportedToIdleServersThatMayBePaused`. The cause was found by reading, and the case with `bench load` was not run again.
