# A gateway was ready although it could not answer

**Found by** a model that tested clients (`clients-14`, `clients-16`).

**How it showed.** `/health/ready` was 200 with every server paused, and with another cluster's floors if `cluster_id` was not set.

**Cause.** Readiness counted established connections, also to servers that were down. Without the setting, the floor file stored an empty id, which matched any cluster.

**Fix.** Readiness needs a server that is not down and has sent something in the last 10 s; a large cluster does not ping idle connections, so the first condition is not enough. The floor file stores the routing's id in the optional field `routing_cluster_id`. A separate field lets release 0.3.0 still open the file.

**Cost.** A file of an earlier release without `cluster_id` is taken to belong to the first cluster that the gateway reaches.

**Tests.** `EmbeddingTest.isNotReadyWhileEveryServerIsSilent`, `FloorStoreFaultTest`.
