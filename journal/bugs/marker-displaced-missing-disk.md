# A refused publish named a marker instead of the missing disk

**Found by** a model testing the servers' fixes (`servers3-4`).

**How it showed.** A publish needed a missing disk's space, and its refusal quoted the notice about a copied directory.

**Cause.** The refusal quotes a server's first disk problem, and a healthy disk can now have one.

**Fix.** The problems of unhealthy disks come first.

**Tests.** `DiskAdmissionScenarioTest.refusalNamesTheFailedDiskBesideTheNoticeOfAHealthyOne`.
