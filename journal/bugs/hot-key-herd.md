# A late answer released every lookup of a hot key

At full size, with half of 500,000 lookups/s on a key that changed every 3 s, one of about 50 changes failed 677 lookups within 2 s, in all three zones.
A joined lookup was sent by itself after 20 ms. So one slow answer sent 250,000 lookups/s to three servers, whose queues then kept every answer slow. That cause is from reading the code; the run has no trace of it.

While the first lookup is pending, one joined lookup is now sent after each doubling of the wait. `HotKeyStallTest` pauses the replicas for 300 ms.
