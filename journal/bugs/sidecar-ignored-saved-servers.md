# A sidecar could not restart although it had seen the new servers

**Found by** a model reading the gateway's fixes, as two leads.

**How it showed.** After every server in `bootstrap` had been replaced, a restarted sidecar tried only those if the list had been reordered, or if one of them had not been decommissioned yet.

**Cause.** The file of saved servers applied only to an equal list. It was written only once no server in `bootstrap` was registered, and a dead server stays registered.

**Fix.** The lists are compared as sets, and only servers in rotation count, both as a reason not to save and as saved addresses.

**Cost.** A sidecar also writes the file while all its `bootstrap` servers are down for a short time, and again when one returns.

**Tests.** `KnownServersTest.savedServersApplyToAReorderedBootstrap` and `serversAreSavedWhileTheConfiguredOneIsRegisteredButOutOfRotation`.
