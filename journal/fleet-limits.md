# Where a fleet of 60 four-core servers breaks

## Questions for several machines
One machine cannot answer these, because its generator saturates first.
1. With one server per machine, which rate does the fleet carry, and does it shed the excess and recover?
2. Why did a client machine stall for 2 s when a zone was killed? The load processes now log their pauses, and each host its CPU time per second.

## Questions for the second cluster, with 300 servers
3. Do datagrams still win when the transports alternate three times on the same machines?
4. Do a moving hot key and a small table of absent keys keep the p99 within 1.25 times that of even traffic, through a swap?
5. How long does each repair take, against its bytes and the spare bandwidth?
