# The limit on columns undercounted their statistics

**Found by** a model reading the coordinators' fixes, as a lead.

**How it showed.** The limit counted 8 bytes for a column's statistics. With names such as `f123`, which compress to 2.3 bytes, it admitted about four million columns.
These are the measured bytes per column and version, for a table of 16,384 columns whose counts vary at random:

| Forms of value in a column | In a commit, 1,000 rows | In a commit, 20 billion rows | On the heap |
|---|---|---|---|
| 1 | 1 | 1 | 390 |
| 2, such as integers and nulls | 9 | 21 | 450 |
| 3 | 14 | 29 | 520 |
| 9 | 36 | 78 | 780 to 900 |

By calculation, four million columns with nulls take 1.8 GB for one version, where a coordinator is shipped with a heap of 2 GB. Three versions of large tables would also exceed one commit. No cluster of that size was run.

**Cause.** The estimate came from a test whose columns all had equal counts.

**Fix.** All tables together may have 655,360 value columns, which is 40 tables of 16,384. Three versions of them take about 0.9 GB. As with the other limit on all tables, only a table that grows above 4 KiB of names is refused.

A larger estimate was rejected. It would refuse a dataset of 32 tables of 16,384 columns, which works, and would still not bound the heap.

**Cost.** A cluster above the limit cannot add a wide table or widen one, whatever its heap.

**Test.** `WideTableScenarioTest.tableWhoseStatisticsWouldNotFitBesideTheOtherTablesIsRefused`.
