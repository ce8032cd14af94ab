# A sidecar never answered a table again after a disk stall

**Found by** a model that tested clients (`clients-1`).

**How it showed.** After a stall of more than 10 s across two flips, every lookup of the second table failed with 504, and the gateway stayed ready.

**Cause.** The timeout completed the future of a queued write. Its task was then skipped, and only that task removed the failed future from the cache.

**Fix.** The timeout applies to a copy, so the write always runs. The error is `floor_not_saved`. The gateway is unready while a write is overdue or has failed, and the readiness check repeats a failed write, since an unready gateway may get no lookup.

**Cost.** A lookup now waits for the disk only for its own timeout, not for 10 s.

**Tests.** `FloorStoreFaultTest`.
