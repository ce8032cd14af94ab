# The CPU cost of a download

**Problem.** At full size a swap left the servers no idle time. A download over TLS cost 4.0 to 4.7 CPU-seconds per GB, where one SHA-256 pass costs 1.0,
and the JIT compilers took 11% of all server cores.
