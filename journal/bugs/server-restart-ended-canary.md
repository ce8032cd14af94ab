# A server restart ended the canary check

**Found by** a model testing the fixes of swaps (`swaps-1`).

**How it showed.** Lookups came from one zone, whose server restarted during the soak. A build without any of the requested keys went live.

**Cause.** The restart discarded the server's results, and the soak ran on, even while no server was running.

**Fix.** Until the check has had enough results, a restart in a flipped zone or an outage of all zones starts the soak again. The deadline still bounds it.

A model testing this fix showed that one server's outage still skipped the check at low rates (`recheck-1`): the lookups moved to two other zones, and neither had enough.
Traffic is now summed over the flipped zones, and a soak that has started waits up to ten more seconds for enough lookups.

**Tests.** `CanaryScenarioTest.serverRestartBeforeEnoughResultsRepeatsTheSoak`.
