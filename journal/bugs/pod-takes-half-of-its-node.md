# A server in a pod could take half of its node's memory

**Found by** a model reading the Helm chart.

**Cause.** The chart requests 8 GiB and sets no limit, so the [spare memory](../spare-memory.md) was that of the node. The scheduler has promised that memory to other pods, and under pressure the kubelet first evicts pods that exceed their request.

**Options.** A limit in `values.yaml` would make every release with a higher request invalid. A limit that follows the request would kill servers whose `javaOptions` alone were raised. A new setting would stop an older image under the new chart.

**Fix.** The chart passes the request as `FLIPSTORE_MEMORY_REQUEST`. Caches grow only into what three quarters of it leave beside the maximum heap, which is 2 GiB by default. This has not run on Kubernetes.

**Tests.** `MemoryManagerTest.budgetKeepsTheProcessWithinItsMemoryRequest` and `HelmChartTest`.
