# The inputs of the sizing model

**Problem.** No fleet of 400 billion keys has run, so `flipstore plan` must extrapolate from small measurements. The table gives each measurement beside the value that the model uses.
[Earlier measurements](earlier-measurements.md), [the lookup roofline](lookup-roofline.md) and [thirty servers](thirty-servers.md) have the methods, and the memory that metadata needs.

| Input | Measured | Used |
|---|---|---|
| File size over raw size | 1.014 to 1.025 for incompressible records, and 0.14 for rows of 20 columns; `flipstore inspect` gives a real build's | 1.025 |
| Index memory per 50-byte record | 0.133 bit | 20% more |
| Encrypted lookups of one server | [Over a network](fleet-limits.md#six-four-core-servers), a four-core server failed none at 33,000/s through a swap, and began to fail near 60,000/s, or from 33,000/s soon after a restart. Over loopback, one core answered 32,000 to 40,000/s uncached within a p99 of 5 ms, and 60,000/s saturated. | 30,000 lookups/s |
| Rate of writing new files under lookups | With TLS and no pacing, a four-core server patched 430 to 600 MB/s beside 17,000 or 50,000 lookups/s. Thirty such servers, whose cores also ran the network, downloaded whole files at a mean of 222 MB/s, and the slowest at about 190. A download over TLS costs 3 to 8 CPU-seconds per GB. | 450 MB/s |
| Download rate under lookups | 730 to 1,650 MB/s over loopback without TLS. With TLS, it was 350 to 530 MB/s on eight cores that also ran the bucket. | 700 MB/s |
| Patch size over file size | 0.8%, 5.8% and 27% with 0%, 8% and 40% changed | 1% plus 0.66 times the changed share; no patch from 50% on |
| Fullest server over the mean | Up to 7%, in the simulation | 10%, for bytes and lookups |
