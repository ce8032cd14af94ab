# `doctor` and builds tested `If-None-Match` on only one endpoint

**Found by** a model testing the operator's tools (`tools-9`).

**How it showed.** With two MinIO endpoints, of which one ignores the header, 6 of 20 `doctor` runs and 6 of 20 builds succeeded.

**Cause.** Both tested one key, and a key maps to one endpoint.

**Fix.** `doctor` checks each endpoint. Every claim of a marker or a build id also tests a temporary key on each other endpoint.

**Cost.** Three requests for each further endpoint, per build and per publish. None with one endpoint.

**Test.** `EndpointConditionTest`.
