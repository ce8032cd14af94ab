# The audit throttle withheld the answer to an applied change

**Found by** reading the limit on audit lines, and reproduced in a test.

**How it showed.** Once a token had written over 4 MiB of lines, its changes were applied, but their answers came after the caller's timeout.

**Cause.** The throttle slept after the commit, for as long as the token's backlog of lines.

**Fix.** The backlog is checked before the change. Beyond the limit the request gets status 503, which commands retry, and an applied change is answered at once.

**Cost.** Such a token changes nothing until its backlog has passed. Other tokens are not affected.

**Tests.** `AuditLogTest`.
