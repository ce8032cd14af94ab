# An admin token for one table took another table's name

**Found by** a model testing access control (`access-8`).

**How it showed.** A token for table `mine` created a dataset named `orders`. No one could publish a table `orders` afterward.

**Cause.** Datasets and tables share one namespace, but `dataset create` checked the right only on the tables.

**Fix.** A new dataset also needs the admin right on its name. Adding tables to an existing one does not.

**Cost.** A token that is limited to some tables must list the name of a dataset that it creates.

**Tests.** `CallerRightsTest`.
