# Tests that had been weakened, or were missing

**Found by** a model that compiled the known gaps from this journal (`K60`, `K62`, `K64`); see promise-check.md for each change and its review.

**Cause.** Two controllers and the cache scan were replaced, and their tests lost assertions that the new code could still have had. No new test showed a defect of the product.

| Gap | Test now | Fails when |
|---|---|---|
| Nothing tested that transfers leave room on the link | `NetworkRateTest`: a server under lookups keeps downloads and uploads to `base_network_rate` | Either limiter call is removed |
| `PacingTest` had no recovery through a new baseline | `rateHalvesWithinOneSecondAndRecoversWithNewBaseline` | The baseline is never updated |
| `CacheWarmerTest` could not notice an early end | `flipWaitsUntilAHitHasBeenSampled`, `flipWaitsWhileWarmingReadsOnlyAPartOfTheMisses` | The read deficit is reported as 0 |
| `SocketConnection.isHostReachable` | `HostReachabilityTest`, whose server drops packets with `IP_MINTTL` | Retransmissions are ignored |
| Eviction on a real disk | `DiskReserveTest`, on a tmpfs | The server reports its reserve as free |

**Gaps that other tests close.**

| Gap | Test |
|---|---|
| `reuse-build-id` puts no two builds with one id on a server, because the product refuses the id | `VersionLifecycleTest.replacesFilesOfDroppedBuildWithTheSameId` does, with a fake coordinator |
| The timeout of `drop` | `LateRequestTest.dropFailsAndNamesAServerThatHasNotConfirmedIt` |
| `refresh.sh` failing after it has staged | `RefreshFailureTest` |
| The check of the connection bound was narrowed | `ManyClientsLimitsTest.keepsItsConnectionBoundWhileItsFallbackGroupsAreDown` asserts the full bound |

**Not restored.**

- The rate halves in 1 s, not in 20 ms, and nothing detects a link that is slower than `base_network_rate`. Both are decisions of transfer-pacing.md, so the old assertions describe deleted controllers.
- The checks of early rollback flips and of old answers after `--wait` belonged to the second checker, which is not in the repository. The early flip is intended, and the simulation's `InvariantChecker`
  permits it only by the documented rule. A client that starts after `--wait` is now promised the new version (`StaleStartTest`); a running client is not.
