# Where a fleet of 60 four-core servers breaks

## Questions for several machines
One machine cannot answer these, because its generator saturates first.
1. With one server per machine, which rate does the fleet carry, and does it shed the excess and recover?
2. Why did a client machine stall for 2 s when a zone was killed? The load processes now log their pauses, and each host its CPU time per second.
