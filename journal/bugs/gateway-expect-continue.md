# `Expect: 100-continue` got a bare 413, out of order

**Found by** a model that tested clients (`clients-12`).

**How it showed.** A request with an invalid token got 413, and the 413 of a large batch answered an earlier request of the pipeline.

**Cause.** Netty's aggregator writes its responses to expectations directly to the channel.

**Fix.** The gateway joins the body itself, which the memory budget also needs, and sends `100 Continue` and refusals through the reply queue.

**Cost.** Any other expectation is ignored, as RFC 9110 allows, where it used to get 417.

**Tests.** `DeliveryTest.answersAnExpectationAfterEarlierRequests`.
