# A trailing space in a PEM file stopped elections

**Found by** a model testing clients and access (`client5-2`).

**How it showed.** A renewed certificate, key or CA file had a space after its last Base64 line. Each coordinator reported it as loaded. After a restart of the leader, the cluster had none.

**Cause.** A renewal is checked with the parsers of Netty and the JDK. Netty ignores any text between a block's Base64 and its footer. ZooKeeper got a copy of the text, and its parser skips such a block.

**Fix.** The copy omits that text, so ZooKeeper gets the Base64 that Netty has checked.

**Cost.** None.

**Test.** `MemberIdentityTest.whitespaceBeforeTheFooterIsIgnored`.
