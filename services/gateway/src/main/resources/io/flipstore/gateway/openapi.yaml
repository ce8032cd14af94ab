openapi: 3.0.3
info:
  title: Flipstore gateway
  version: "1"
  description: Key lookups over HTTP. Status 404 always means an absent key, never an error.
  license:
    name: Apache-2.0
servers:
  - url: /
security:
  - {}
  - bearerToken: []
paths:
  /v1/tables/{table}/keys/{key}:
    get:
      operationId: getKey
      summary: Look up one key
      parameters:
        - $ref: "#/components/parameters/table"
        - name: key
          in: path
          required: true
          description: >-
            The percent-encoded bytes of the key, at most 4,096 after decoding. The key is decoded
            once and never normalized; a plus sign is not a space.
          schema:
            type: string
        - $ref: "#/components/parameters/minVersion"
        - $ref: "#/components/parameters/exactVersion"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/fields"
        - name: chain
          in: query
          description: >-
            Up to 15 further tables of the dataset, separated by commas. Each value is the key in
            the next table, and all come from one version.
          schema:
            type: string
      responses:
        "200":
          description: The value, which may be empty.
          headers:
            Flipstore-Version:
              $ref: "#/components/headers/version"
            Flipstore-Build-Id:
              $ref: "#/components/headers/buildId"
          content:
            application/octet-stream:
              schema:
                type: string
                format: binary
            application/json:
              schema:
                description: The selected fields, or with chain one result per table.
                anyOf:
                  - $ref: "#/components/schemas/BatchResponse"
                  - type: object
        "404":
          description: The key is absent from the version.
          headers:
            Flipstore-Version:
              $ref: "#/components/headers/version"
            Flipstore-Build-Id:
              $ref: "#/components/headers/buildId"
        default:
          $ref: "#/components/responses/error"
  /v1/tables/{table}/batch:
    post:
      operationId: getBatch
      summary: Look up several keys in one version
      parameters:
        - $ref: "#/components/parameters/table"
        - $ref: "#/components/parameters/minVersion"
        - $ref: "#/components/parameters/exactVersion"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/fields"
      requestBody:
        required: true
        description: At most 4 MiB.
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/BatchRequest"
      responses:
        "200":
          description: One result per key, in request order.
          headers:
            Flipstore-Version:
              $ref: "#/components/headers/version"
            Flipstore-Build-Id:
              $ref: "#/components/headers/buildId"
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/BatchResponse"
        default:
          $ref: "#/components/responses/error"
  /health/live:
    get:
      operationId: getLiveness
      summary: Check that the process runs
      security: []
      responses:
        "200":
          description: The process runs.
  /health/ready:
    get:
      operationId: getReadiness
      summary: Check that the gateway can answer lookups
      security: []
      responses:
        "200":
          description: The gateway has routing, reaches a server and can save its version floors.
        default:
          $ref: "#/components/responses/error"
  /metrics:
    get:
      operationId: getMetrics
      summary: Read Prometheus metrics
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema:
                type: string
        default:
          $ref: "#/components/responses/error"
components:
  securitySchemes:
    bearerToken:
      type: http
      scheme: bearer
      description: Required when the gateway serves TLS.
  parameters:
    table:
      name: table
      in: path
      required: true
      schema:
        type: string
        pattern: "^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}$"
    timeout:
      name: timeout
      in: query
      description: The time limit of this lookup, such as 10ms, in place of client.timeout.
      schema:
        type: string
    fields:
      name: fields
      in: query
      description: >-
        Names of top-level members, separated by commas. Each value is reduced to a JSON object of
        those members. A value that is no object gives status 422 and the code wrong_type.
      schema:
        type: string
    exactVersion:
      name: version
      in: query
      description: >-
        The only acceptable version, in place of min_version. Once a newer version has replaced it,
        the status is 410 and the code is version_gone.
      schema:
        type: integer
        format: int64
        minimum: 1
    minVersion:
      name: min_version
      in: query
      description: >-
        The highest version of the table that the caller has seen, or 0. The answer is never from a
        lower version. A shared gateway requires it.
      schema:
        type: integer
        format: int64
        minimum: 0
  headers:
    buildId:
      description: The build that answered, whose id is the same in every cluster that has a copy.
      required: true
      schema:
        type: string
    version:
      description: The table version that answered.
      required: true
      schema:
        type: integer
        format: int64
  responses:
    error:
      description: The request failed. The status is never 404.
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Error"
  schemas:
    BatchRequest:
      type: object
      required: [keys]
      additionalProperties: false
      properties:
        keys:
          type: array
          minItems: 1
          maxItems: 10000
          items:
            type: string
        fields:
          type: array
          description: In place of the query parameter.
          minItems: 1
          maxItems: 4096
          items:
            type: string
        encoding:
          type: string
          description: The encoding of the keys and of the returned values.
          enum: [utf8, base64]
          default: utf8
    BatchResponse:
      type: object
      required: [table, version, results]
      properties:
        table:
          type: string
        version:
          type: integer
          format: int64
        results:
          type: array
          items:
            type: object
            required: [value]
            properties:
              key:
                type: string
                description: Present in a batch.
              table:
                type: string
                description: Present in a chain.
              value:
                type: string
                nullable: true
                description: Null if the key is absent.
              encoding:
                type: string
                enum: [base64]
                description: Present if Base64 was requested or the value is not valid UTF-8.
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          type: string
          example: unknown_table
        message:
          type: string
