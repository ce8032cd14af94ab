# A refused `EXEC` left its transaction open

**Found by** a model that tested the connectors (`connectors-9`).

**How it showed.** A token was revoked between `MULTI` and `EXEC`, and later restored. Every further `GET` on the connection returned `QUEUED` in place of its value.

**Cause.** The token was checked before the command was dispatched, so `EXEC` never ended the transaction.

**Fix.** Inside a transaction, an invalid token fails the transaction instead of the command. `EXEC` and `DISCARD` always end it.

**Cost.** A command in a transaction reports `NOAUTH` only at `EXEC`.

**Test.** `RespTransactionTest.endsATransactionWhoseTokenWasRevoked`.

The report's script expects one error from `EXEC`, and stops at the array of errors that [replaced it](gateway-transaction-error-read-as-absent.md). It has to read the array's element instead.
