# `UnavailableException` named no cause when datagrams went unanswered

**Found by** a model testing the fallback to TCP with a firewall.

**How it showed.** The message ended after "No replica can answer partition 1 of table 't1' version 1", or blamed "connection was idle".

**Cause.** It listed why each replica's last connection had closed. With datagrams there is usually no connection, or one that closed for lack of use.

**Fix.** It names each unresponsive replica, the transport and the length of the silence.

**Test.** `DatagramFaultTest.errorNamesTheReplicasThatLeaveDatagramsUnanswered`.
