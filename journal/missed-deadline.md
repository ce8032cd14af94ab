# A version that misses its deadline

**Problem.** The blob store is down, a file is damaged at the source, or a zone lacks space. At the deadline, serving
the old version breaks P3 and flipping to the new one breaks P4. The choice was made by reasoning; the simulation
checks its consequences, and nothing was timed.

| Option | Result |
|---|---|
| Keep the old version until the new one is ready | Not built. Leases would have to outlast the deadline, so a cut-off server could serve the old version without limit. |
| Activate the incomplete version | No stale data, but every lookup in a missing partition fails. With `Rollbacks.rollBackAutomatically` removed, the simulation violates P4 (`SafetyRuleRemovalTest`). |
| Publish the live build again under the next number | Chosen as the default. It needs no download and no blob store, and no lookup fails. |

**Cost.** The default keeps both promises only for version numbers: the data is stale. So it is reported as a failed
swap, and data age keeps counting from the old build. Activating the incomplete version stays available per table, as
`policy --prefer-errors-to-stale-data true`, for data in which a stale value does more harm than an error.
