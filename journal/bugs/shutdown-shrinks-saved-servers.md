# A sequential shutdown left a sidecar with one saved server

**Found by** a model testing clients and access (`client5-1`).

**How it showed.** All servers in `bootstrap` had been replaced. Their successors were stopped one after another, and then the sidecar. It could not start again without the server that had stopped last, although two zones served.

**Cause.** An [earlier fix](sidecar-ignored-saved-servers.md) saved only servers in rotation, so each shutdown removed an address.

**Fix.** Servers in rotation come first, and other registered servers fill the remainder of the 12 entries.

**Cost.** A starting sidecar may also try servers that are down.

**Test.** `KnownServersTest.serversOutOfRotationFillTheListAfterThoseInRotation`.
