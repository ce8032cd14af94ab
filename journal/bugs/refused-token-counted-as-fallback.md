# A refused token was counted as blocked UDP

**How it showed.** After a token was revoked, `fallback_servers` rose as it does behind a firewall.

**Cause.** It counted every server that gets no datagrams, including those that had refused the ticket's token in a datagram.

**Fix.** Those are in neither `datagram_servers` nor `fallback_servers`.

**Test.** `DatagramFaultTest.serverThatRefusesTheTokenIsNoFallbackServer`.
