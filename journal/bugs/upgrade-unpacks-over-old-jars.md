# An upgrade could mix the jars of two releases

**Found by** a model testing the operator's tools (`operator4-6-upgrade-unpacks-over-old-jars`).

**How it showed.** The upgrade guide linked to the installation's `tar` command. After it ran over 0.3.0, `--version` printed 0.3.0 and the coordinator exited with `NoSuchMethodError`.

**Cause.** Jar names contain versions, so both sets stay in `lib/`, and the directory order selects each module's release. The guide had no command that removes the old installation.

**Fix and cost.** The guide's commands move the old directory aside and unpack into an empty one. The launcher exits with an error if `lib/` has more than one `flipstore-cli` jar.
It does not detect two builds with the same version, or an application's own copy of `lib/client`.
The report's script unpacks over the old release without the guide's new commands, so its processes now refuse to start.

**Test.** `MixedInstallationTest`.
