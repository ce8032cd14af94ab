# A batch that waited for a version blocked all other batches

**Found by** models that tested clients and overload (`clients-5`, `stress-3`).

**How it showed.** One batch with a token that no zone had activated delayed every batch and pipeline of the gateway for its whole timeout, even after its caller had left.

**Cause.** Its keys held the shared throttle until the call ended, and a wait for the throttle had no deadline.

**Fix.** A key leaves the throttle when it is answered, and all keys do when the call waits for routing. They then also leave `max_pending_lookups`, which a few such batches would otherwise fill. Requests of up to 16 keys go ahead of waiting batches. The wait counts toward the timeout, and may take three quarters of it, so that a lookup never starts too late to finish.

**Cost.** A burst of batches that used to wait without limit now gets `overloaded`.

**Tests.** `DeliveryTest`, `EmbeddingTest`.
