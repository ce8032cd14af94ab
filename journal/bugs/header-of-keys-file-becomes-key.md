# The header of a keys file was suppressed as a key

**How it showed.** An export of one column starts with the column's name. `suppress --keys-file` added it to the list, and only warned that one key was absent.

**Options.** Skipping a first line that looks like a name would leave a real key visible, which is the worse error. Skipping it only if the live version lacks it would too, for a key that a later export brings.

**Fix.** `--header` skips the first line. Without it, a first line that equals the table's key column, in any letter case, is refused, unless `--verbatim` is given. For another name, the warning about absent keys mentions `--header`.

**Tests.** `KeysFileTest.refusesTheKeyColumnAsFirstLineUnlessItIsDeclared` and `SuppressionTest.refusesInvalidRequests`.
