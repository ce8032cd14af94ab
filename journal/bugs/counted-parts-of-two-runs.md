# A failed rerun of a counted series was built

When builds began to record their input files, the check that a counted series comes from one run was deleted as redundant. It is not if no earlier build has read the directory:
yesterday's part 0, today's part 1 and a temporary directory then passed as a whole export, which 0.4.0 refused. The test had been changed to record a build first.

A model reviewing the changed tests found it. The check and the test of 0.4.0 are back.
