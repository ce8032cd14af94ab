# A sidecar's saved servers overrode a changed `bootstrap`

**Found by** a model testing the fixes of the gateway (`gateway-3`).

**How it showed.** A sidecar without `cluster_id` was pointed at another cluster, and answered from the previous one.

**Cause.** The addresses that a sidecar saves for replaced servers were used with any `bootstrap`.

**Fix.** The file names its `bootstrap`, and is ignored with any other.

**Tests.** `KnownServersTest.savedServersDoNotOverrideAChangedBootstrap`.
