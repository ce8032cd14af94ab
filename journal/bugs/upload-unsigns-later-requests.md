# After a file upload, the client signed no request's body

**Found by** `BlobStoreContractTest.deletesBatchFromEveryEndpoint`, which got status 400 only after a test that had uploaded a file. No release had it.

**Cause.** The upload installed `UnsignedBodyScheme` with a plugin of its request, but the SDK's `putAuthScheme` changes a map that the whole client shares.
That scheme hides the body from the signer, which also computes the checksum of a `DeleteObjects` request.

**Fix.** The client has the scheme from the start, and it applies only to a request with its header.

**Test.** `S3FaultTest.requestAfterFileUploadHasSignedBody`.
