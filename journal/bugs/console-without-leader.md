# The console misled during coordinator faults

- A dead coordinator's page left the version list undimmed, because the panel of the plots was exempt, and its banner scrolled out of view. The banner is now sticky.
- After an election, a server whose failure the previous leader had not stored showed as `reconnecting`, without a warning. The page now keeps it down until it reports, and names any other server that stays silent for two polls.
- A page that was opened without a leader showed nothing, because the table names came from the status. They now also come from the latency history.

`ConsoleTest` covers all three.
