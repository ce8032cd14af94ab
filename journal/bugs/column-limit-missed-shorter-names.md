# More columns with shorter names passed the cluster's column limit

**Found by** a model testing the column limit, in one run without a script.

**How it showed.** A table that was forced from 500 long names to 16,383 short ones took the cluster to 671,743 columns, above the limit of 655,360.

**Cause.** Growth, and a table's widest version, were judged only by the bytes of the names.

**Fix.** The number of columns counts for both too. A rollback is still not checked, so that the limit never blocks one.

**Test.** `WideTableScenarioTest.moreColumnsWithShorterNamesCountAsGrowth`.
