openapi: 3.1.0
info:
  title: Kelvin
  version: "1"
  description: >-
    Exact range-plus-aggregation queries over satellite tiles. Every coordinator serves every request.
    `x-role` is the lowest role that may make it: query, then ingest, then admin.
    Tiles and results travel through compute nodes, at URLs that these operations return.
servers:
  - url: /
security:
  - token: []
paths:
  /v1/queries:
    post:
      summary: Submit a query
      description: 400 if it is invalid; 422 if it can never fit, the queue is full, or the user has max_queries.
      x-role: query
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - name: timeout_seconds
          in: query
          description: The query fails as refused this long after its acceptance; 0 for never
          schema: {type: integer, minimum: 0, maximum: 2147483647, default: 0}
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "202":
          description: Accepted, at this snapshot
          content: {application/json: {schema: {$ref: "#/components/schemas/Acceptance"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: List queries, newest first
      x-role: query
      parameters:
        - {name: state, in: query, schema: {$ref: "#/components/schemas/QueryState"}}
        - {name: user, in: query, schema: {type: string}}
        - {name: before, in: query, description: The last query_id of the previous page, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 2000, default: 100}}
      responses:
        "200":
          description: The queries
          content:
            application/json:
              schema:
                required: [queries, has_more]
                properties:
                  has_more: {type: boolean}
                  queries: {type: array, items: {$ref: "#/components/schemas/QueryStatus"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}:
    parameters: [$ref: "#/components/parameters/QueryId"]
    get:
      summary: Get a query's status, text and plan, optionally waiting for its end
      x-role: query
      parameters: [$ref: "#/components/parameters/WaitMillis"]
      responses:
        "200": {$ref: "#/components/responses/QueryStatus"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Cancel a query, or release its result
      description: Another user's query needs the role admin.
      x-role: query
      responses:
        "200": {$ref: "#/components/responses/QueryStatus"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}/result.zarr/{key}:
    get:
      summary: Get one object of the result's Zarr store
      description: A chunk gets 404 only if its cells are empty; 409 means that there is no result, or none with the expected chunk shape.
      x-role: query
      parameters:
        - $ref: "#/components/parameters/QueryId"
        - {name: key, in: path, required: true, description: May contain slashes, schema: {type: string}}
        - {name: Kelvin-Allow-Redirect, in: header, description: Whether a chunk may get 302, schema: {type: boolean, default: false}}
        - {name: Kelvin-Chunk-Shape, in: header, description: "The array's chunk_shape in the reader's metadata, such as 256,256", schema: {type: string}}
        - {name: Range, in: header, description: One range of bytes, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "206": {$ref: "#/components/responses/Bytes"}
        "302":
          description: A chunk, which a compute node serves
          headers: {Location: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}/arrays/{file}:
    get:
      summary: Get one array of the result as a GeoTIFF
      x-role: query
      parameters:
        - $ref: "#/components/parameters/QueryId"
        - {name: file, in: path, required: true, description: The array's name and .tif, schema: {type: string}}
        - {name: Range, in: header, description: One range of bytes, schema: {type: string}}
      responses:
        "200": {description: The file, content: {image/tiff: {}}}
        "206": {description: The range, content: {image/tiff: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}/result-token:
    get:
      summary: Get a bearer token that reads only this query's status and result
      x-role: query
      parameters: [$ref: "#/components/parameters/QueryId"]
      responses:
        "200":
          description: The token, which is revoked with the requester's
          content: {application/json: {schema: {required: [token], properties: {token: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}/metadata:
    get:
      summary: Get every Zarr object but the result chunks, as one slice pack
      description: The header Kelvin-Plan-Hash names the plan. 503 until the query has one; 409 if it ended without one.
      x-role: query
      parameters:
        - $ref: "#/components/parameters/QueryId"
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}/slices:
    get:
      summary: List the finished slices past a cursor, with their download URLs
      x-role: query
      parameters:
        - $ref: "#/components/parameters/QueryId"
        - $ref: "#/components/parameters/WaitMillis"
        - {name: cursor, in: query, description: From the previous response, schema: {type: string}}
      responses:
        "200":
          description: The status and the slices
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/QueryStatus"]
                required: [cursor, slices]
                properties:
                  cursor: {type: string}
                  plan_hash: {type: string, description: "If it changes, discard earlier slices"}
                  slice_count: {type: integer, description: Present once the query has succeeded}
                  slices:
                    type: array
                    items:
                      required: [slice, length, urls]
                      properties:
                        slice: {type: integer}
                        length: {type: integer}
                        urls: {$ref: "#/components/schemas/Strings"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}/slice-map:
    get:
      summary: Get the position, node and state of each slice
      x-role: query
      parameters: [$ref: "#/components/parameters/QueryId", $ref: "#/components/parameters/Step"]
      responses:
        "200":
          description: The map
          content: {application/json: {schema: {$ref: "#/components/schemas/SliceMap"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}/preview:
    get:
      summary: Get at most 360 x 360 cells of one array of the result
      x-role: query
      parameters:
        - $ref: "#/components/parameters/QueryId"
        - $ref: "#/components/parameters/Step"
        - {name: array, in: query, description: By default the first, schema: {type: string}}
      responses:
        "200":
          description: The sampled cells
          content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/explain:
    post:
      summary: Get the plan that a query would have, and the other candidates
      x-role: query
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "200":
          description: The plan
          content: {application/json: {schema: {$ref: "#/components/schemas/Plan"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets:
    get:
      summary: List the datasets
      x-role: query
      responses:
        "200":
          description: The datasets, and the bounds of snapshot_version
          content:
            application/json:
              schema:
                required: [datasets, version, oldest_version]
                properties:
                  datasets: {type: array, items: {$ref: "#/components/schemas/Dataset"}}
                  version: {type: integer}
                  oldest_version: {type: integer}
                  deleted_datasets: {type: array, description: Those that can be undeleted, items: {$ref: "#/components/schemas/Dataset"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}:
    get:
      summary: Describe a dataset
      x-role: query
      parameters: [$ref: "#/components/parameters/Name"]
      responses:
        "200":
          description: The dataset
          content: {application/json: {schema: {$ref: "#/components/schemas/Dataset"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a dataset, which can be undone while the snapshots before it are retained
      x-role: admin
      parameters: [$ref: "#/components/parameters/Name"]
      responses:
        "200":
          description: The dataset
          content: {application/json: {schema: {$ref: "#/components/schemas/DatasetDeletion"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/undelete:
    post:
      summary: Undo the deletion of a dataset
      x-role: admin
      parameters: [$ref: "#/components/parameters/Name"]
      responses:
        "200":
          description: The dataset
          content: {application/json: {schema: {$ref: "#/components/schemas/DatasetDeletion"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/deletions:
    post:
      summary: Delete the tiles that meet every condition of a filter, and report those among the next 1,024
      x-role: admin
      parameters: [$ref: "#/components/parameters/Name"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [filter]
              properties:
                filter:
                  properties:
                    tile_ids: {type: array, maxItems: 10000, items: {type: string}}
                    id_pattern: {type: string, description: "Matches the whole id, with * and ?"}
                    time: {type: array, items: {type: string}}
                    bbox: {type: array, items: {type: number}}
                base_version: {type: integer, description: Later tiles stay. Required unless dry_run is true}
                after: {type: integer, description: The next_after of the previous step}
                dry_run: {type: boolean}
      responses:
        "200":
          description: The tiles of this step
          content:
            application/json:
              schema:
                required: [tile_ids, reading_count, stored_bytes, remaining_tile_count, base_version, version]
                properties:
                  tile_ids: {type: array, items: {type: string}}
                  reading_count: {type: integer}
                  stored_bytes: {type: integer}
                  remaining_tile_count: {type: integer}
                  base_version: {type: integer}
                  version: {type: integer}
                  next_after: {type: integer, description: Absent from the last step}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/tiles:
    get:
      summary: List a dataset's tiles in order of version
      x-role: query
      parameters:
        - $ref: "#/components/parameters/Name"
        - {name: after, in: query, description: The next_after of the previous page, schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                required: [tiles]
                properties:
                  tiles: {type: array, items: {$ref: "#/components/schemas/Tile"}}
                  next_after: {type: integer, description: Absent from the last page}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/compaction:
    post:
      summary: Compact the tiles of a dataset into segments
      description: Repeat the request, with the max_version of the first response, until is_finished is true. That also resumes the compaction under a new leader.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/Name"
        - {name: max_version, in: query, description: Later tiles are left out. By default the current version, schema: {type: integer}}
        - {name: wait_millis, in: query, description: How long to wait for the end, schema: {type: integer}}
      responses:
        "200":
          description: The state of the compaction
          content:
            application/json:
              schema:
                required: [dataset, max_version, is_finished, remaining_bytes, uncompacted_tile_count, segment_count]
                properties:
                  dataset: {type: string}
                  max_version: {type: integer}
                  is_finished: {type: boolean}
                  remaining_bytes: {type: integer}
                  uncompacted_tile_count: {type: integer}
                  segment_count: {type: integer}
                  waiting_reason: {type: string, description: Why nothing runs now}
                  error:
                    description: Why a finished compaction has left files out
                    required: [code, message]
                    properties:
                      code: {type: string}
                      message: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/duplicates:
    get:
      summary: List the live tiles that are duplicates of earlier ones
      description: Compute nodes read the tiles that overlap. A page ends after a second, so it can be empty and have the same next_after as the previous one.
      x-role: ingest
      parameters:
        - $ref: "#/components/parameters/Name"
        - {name: after, in: query, description: The next_after of the previous page, schema: {type: integer}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                required: [duplicates]
                properties:
                  duplicates:
                    type: array
                    items:
                      required: [tile_id, version, earlier_tile_id, match, description, variable]
                      properties:
                        tile_id: {type: string}
                        version: {type: integer}
                        earlier_tile_id: {type: string}
                        match: {enum: [same_positions, shared_readings, same_values, repeated_steps, repeated_readings, near_positions, same_granule, same_instrument, unreadable]}
                        description: {type: string}
                        variable: {type: string, description: A variable of both tiles}
                  next_after: {type: integer, description: Absent from the last page}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/fingerprints:
    post:
      summary: Record the fingerprints of the sources of live tiles
      x-role: ingest
      parameters: [$ref: "#/components/parameters/Name"]
      requestBody:
        content:
          application/json:
            schema:
              required: [tiles]
              properties:
                tiles:
                  type: array
                  maxItems: 1000
                  items:
                    required: [version, fingerprint]
                    properties: {version: {type: integer}, fingerprint: {type: string, pattern: "^[0-9a-f]{16}$"}}
      responses:
        "200":
          description: Nothing is recorded below feature level 4
          content:
            application/json:
              schema: {required: [recorded], properties: {recorded: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/fingerprints/lookup:
    post:
      summary: Describe those of the given live tiles that have a fingerprint
      x-role: ingest
      parameters: [$ref: "#/components/parameters/Name"]
      requestBody:
        content:
          application/json:
            schema: {required: [tile_ids], properties: {tile_ids: {type: array, maxItems: 1000, items: {type: string}}}}
      responses:
        "200":
          description: The tiles
          content:
            application/json:
              schema:
                required: [tiles]
                properties:
                  tiles:
                    type: array
                    items:
                      allOf: [$ref: "#/components/schemas/Tile"]
                      required: [fingerprint]
                      properties: {fingerprint: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/tiles/{tile_id}:
    get:
      summary: Describe a live tile, with the content_hash of its upload
      x-role: query
      parameters:
        - $ref: "#/components/parameters/Name"
        - {name: tile_id, in: path, required: true, schema: {type: string, maxLength: 1024}}
      responses:
        "200":
          description: The tile
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Tile"]
                required: [content_hash]
                properties: {content_hash: {type: string}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a tile from later snapshots
      x-role: ingest
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/IdempotencyKey"
        - {name: tile_id, in: path, required: true, schema: {type: string, maxLength: 1024}}
        - {name: base_version, in: query, description: 409 if the tile is newer, schema: {type: integer}}
      responses:
        "200":
          description: The version of the deletion
          content:
            application/json:
              schema: {required: [tile_id, version], properties: {tile_id: {type: string}, version: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/layouts:
    get:
      summary: List the layouts that are saved with a dataset, which need not have a tile
      x-role: query
      parameters: [$ref: "#/components/parameters/Name"]
      responses:
        "200":
          description: The layouts, the oldest first, each with the user who saved it
          content:
            application/json:
              schema:
                required: [layouts]
                properties:
                  layouts:
                    type: array
                    items:
                      required: [name, user, layout]
                      properties: {name: {type: string}, user: {type: string}, layout: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/layouts/{layout}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/IdempotencyKey"
      - {name: layout, in: path, required: true, schema: {type: string, maxLength: 128}}
    put:
      summary: Save a layout, or replace the one of that name
      x-role: ingest
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, description: docs/layouts.md has the keys. Only ingest checks them.}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Remove a layout; stored tiles do not change
      x-role: ingest
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/uploads:
    post:
      summary: Get URLs to which encoded tiles can be PUT for 15 minutes
      description: Append the parameters tile_id, content_hash, base_version, request_id and, optionally, replace, keep_both, dry_run, max_superseded_version and metadata_length to a URL.
      x-role: ingest
      parameters: [$ref: "#/components/parameters/Name"]
      responses:
        "200":
          description: Alternative URLs
          content:
            application/json:
              schema:
                required: [base_version, urls, tile_format_version]
                properties:
                  base_version: {type: integer}
                  urls: {$ref: "#/components/schemas/Strings"}
                  tile_format_version: {type: integer, description: The latest that the cluster's feature level permits}
                  supports_dry_run: {type: boolean, description: Whether every node obeys an upload's dry_run}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      summary: Get the state of the nodes and of replication
      x-role: query
      responses:
        "200":
          description: The cluster
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/nodes/{id}:
    delete:
      summary: Forget a dead node
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/NodeId"
        - {name: force, in: query, description: Although tiles lack two replicas elsewhere, schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/nodes/{id}/drain:
    parameters: [$ref: "#/components/parameters/NodeId"]
    put:
      summary: Move tiles and results off a node, and give it no new work
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Node"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Put a node back into service
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Node"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/nodes/{id}/maintenance:
    parameters: [$ref: "#/components/parameters/NodeId"]
    put:
      summary: Announce that a node will be away, so that its tiles are not copied meanwhile
      x-role: admin
      parameters:
        - {name: seconds, in: query, required: true, schema: {type: integer, minimum: 1, maximum: 604800}}
      responses:
        "200": {$ref: "#/components/responses/Node"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: End a node's maintenance
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Node"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/coordinators:
    put:
      summary: Set the voting coordinators; new ones must be running
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [coordinators]
              properties:
                coordinators: {description: "HOST:PORT by node id", additionalProperties: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/retention:
    get:
      summary: Get how long snapshots and results are kept
      x-role: query
      responses:
        "200":
          description: The periods
          content: {application/json: {schema: {$ref: "#/components/schemas/Retention"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Set one or both retention periods
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Retention"}}}
      responses:
        "200":
          description: The periods afterwards
          content: {application/json: {schema: {$ref: "#/components/schemas/Retention"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/backup:
    get:
      summary: Get the catalog as one file
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/collection:
    put:
      summary: Resume the deletion of unused files after a restore
      x-role: admin
      parameters:
        - {name: delete_tile_count, in: query, schema: {type: integer}, description: "Confirms the deletion of this many tiles that the backup lacks"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/users:
    get:
      summary: List the users
      x-role: admin
      responses:
        "200":
          description: The users
          content:
            application/json:
              schema: {required: [users], properties: {users: {type: array, items: {$ref: "#/components/schemas/User"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    put:
      summary: Create a user, or replace the role and token
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema: {required: [role], properties: {role: {enum: [query, ingest, admin]}}}
      responses:
        "200":
          description: The user, with the token, which is shown only here
          content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Revoke a user's token, and cancel the user's queries
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{name}/limits:
    parameters: [$ref: "#/components/parameters/Name"]
    put:
      summary: Replace a user's own limits
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/UserLimits"}}}
      responses:
        "200":
          description: The limits
          content:
            application/json:
              schema:
                required: [name, limits]
                properties: {name: {type: string}, limits: {$ref: "#/components/schemas/UserLimits"}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Get this coordinator's Prometheus metrics, and from the leader the cluster's too
      x-role: query
      responses:
        "200": {description: The text exposition format, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /health:
    get:
      summary: Check that this coordinator has caught up and votes
      security: []
      responses:
        "200":
          description: Ready
          content:
            application/json:
              schema: {required: [id, is_leader], properties: {id: {type: string}, is_leader: {type: boolean}}}
        "503": {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      summary: Get this description
      security: []
      responses:
        "200": {description: OpenAPI 3.1, content: {application/yaml: {}}}
  /:
    get:
      summary: Get the web page
      security: []
      responses:
        "200": {description: The page, content: {text/html: {}}}
  /ui/{file}:
    get:
      summary: Get a script, style sheet or icon of the web page
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The file}
        "404": {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    QueryId: {name: id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{16}$"}}
    NodeId: {name: id, in: path, required: true, schema: {type: string, maxLength: 64}}
    Name: {name: name, in: path, required: true, schema: {type: string, maxLength: 128}}
    Step: {name: step, in: query, description: The index of a time step, schema: {type: integer, minimum: 0, default: 0}}
    WaitMillis:
      {name: wait_millis, in: query, description: "Larger values count as 30,000", schema: {type: integer, minimum: 0}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: A user who repeats a key gets the first response.
      schema: {type: string, minLength: 1, maxLength: 256}
  requestBodies:
    Query:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}
  responses:
    Bytes: {description: The bytes, content: {application/octet-stream: {}}}
    Done: {description: The change has committed, content: {application/json: {schema: {type: object}}}}
    Node: {description: The node, content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}}
    QueryStatus:
      description: The status
      content: {application/json: {schema: {$ref: "#/components/schemas/QueryStatus"}}}
    Error:
      description: A failure. Retry after 503.
      content:
        application/json:
          schema: {required: [error], properties: {error: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Strings: {type: array, items: {type: string}}
    Box: {description: "West, south, east, north", type: array, items: {type: number}, minItems: 4, maxItems: 4}
    Error:
      type: [object, "null"]
      required: [code, message]
      properties: {code: {type: string}, message: {type: string}}
    Query:
      description: docs/queries.md has the semantics and the limits.
      required: [dataset, grid, aggregates]
      properties:
        dataset: {type: string}
        bbox: {$ref: "#/components/schemas/Box"}
        time: {description: "Start, and exclusive end", type: array, items: {type: string}, minItems: 2, maxItems: 2}
        grid:
          description: Either width and height, or resolution. It covers bbox, or extent if it has a crs.
          properties:
            width: {type: integer}
            height: {type: integer}
            resolution: {type: number}
            crs: {type: [string, integer], description: An EPSG code or a PROJ string, examples: ["EPSG:6931"]}
            extent: {description: "x_min, y_min, x_max, y_max, in the unit of crs", $ref: "#/components/schemas/Box"}
            time_step: {type: string, examples: [P7D]}
        where: {type: string, examples: ["quality >= 3"]}
        mask: {type: object, description: GeoJSON polygons}
        footprints: {enum: [false, true, centre]}
        aggregates: {additionalProperties: {$ref: "#/components/schemas/Aggregate"}}
        strategy: {enum: [auto, replicated, partitioned, hybrid]}
        group_count: {type: integer}
        snapshot_version: {type: integer}
        cache: {type: boolean}
        disabled_optimizations: {$ref: "#/components/schemas/Strings"}
    Aggregate:
      required: [op]
      properties:
        op: {enum: [count, sum, mean, min, max, histogram, best, variance, std, percentile, median, coverage]}
        value: {type: string}
        range: {type: array, items: {type: number}, minItems: 2, maxItems: 2}
        bins: {type: integer}
        score: {type: string}
        values: {$ref: "#/components/schemas/Strings"}
        ddof: {type: integer}
        q: {type: number, minimum: 0, maximum: 100}
        method: {enum: [linear, inverted_cdf]}
    QueryState: {enum: [queued, running, succeeded, failed, cancelled]}
    Acceptance:
      required: [query_id, snapshot_version, state]
      properties:
        query_id: {type: string}
        snapshot_version: {type: integer}
        state: {$ref: "#/components/schemas/QueryState"}
    QueryStatus:
      allOf: [$ref: "#/components/schemas/Acceptance"]
      required: [reason, queue_position, progress, strategy, stats, error, user, accepted_at, ended_at, is_released, is_recomputing]
      properties:
        reason: {type: [string, "null"], description: "Why the query waits, or why it failed"}
        queue_position: {type: [integer, "null"], minimum: 1}
        remaining_seconds: {type: [number, "null"]}
        progress: {type: number, minimum: 0, maximum: 1}
        strategy: {type: [string, "null"]}
        stats:
          description: Bytes, readings, times and the load per node. docs/monitoring.md has all keys.
          type: object
          properties:
            bytes_read: {type: integer, description: Input from storage nodes}
            bytes_cached: {type: integer, description: Input from the compute nodes' disk caches}
            bytes_shared: {type: integer, description: Input that counts in other queries' bytes_read}
            bytes_reused: {type: integer, description: Kept state that was read}
            bytes_kept: {type: integer, description: State that was written for later queries}
            bytes_spilled: {type: integer, description: Accumulator blocks that exceeded a reservation}
            reused_reading_count: {type: integer, description: An estimate of the readings that came from a kept state}
            base_query_id: {type: string, description: The query that kept that state}
        error: {$ref: "#/components/schemas/Error"}
        user: {type: string}
        driver: {type: string}
        epoch: {type: integer}
        accepted_at: {type: string, format: date-time}
        ended_at: {type: [string, "null"], format: date-time}
        is_released: {type: boolean}
        is_recomputing: {type: boolean}
        query: {oneOf: [{$ref: "#/components/schemas/Query"}, {type: "null"}]}
        plan: {$ref: "#/components/schemas/Plan"}
    Candidate:
      type: [object, "null"]
      required: [strategy, node_count]
      properties:
        strategy: {type: string}
        node_count: {type: integer}
        pass_count: {type: integer}
        predicted_seconds: {type: number}
        score: {type: [number, "null"], description: What strategy auto minimizes}
        predicted_memory_bytes_per_node: {type: integer}
        infeasible_reason: {type: string}
    Plan:
      allOf: [$ref: "#/components/schemas/Candidate"]
      required: [tile_count, task_count, slice_count, candidates]
      properties:
        tile_count: {type: integer}
        task_count: {type: integer}
        slice_count: {type: integer}
        choice_reason: {type: string, description: Why this plan won}
        candidates: {type: array, items: {$ref: "#/components/schemas/Candidate"}}
    SliceMap:
      required: [bbox, width, height, step_count, slices]
      properties:
        crs: {type: string, description: "Present for a projected grid, whose extent is then in bbox"}
        units: {type: string, description: The unit of that extent}
        bbox: {$ref: "#/components/schemas/Box"}
        width: {type: integer}
        height: {type: integer}
        step_count: {type: integer}
        step_time: {type: array, description: The start and end of the time step, items: {type: string}}
        slices:
          description: Empty before the plan, after a failure, and some time after the result's release
          type: array
          items:
            required: [state, node, progress]
            properties:
              state: {enum: [pending, running, finished, empty]}
              node: {type: [string, "null"]}
              progress: {type: number, minimum: 0, maximum: 1}
        slice_indices:
          description: At most 128 rows, from the south, of 128 indices into slices
          type: array
          items: {type: array, items: {type: integer}}
        sample_width: {type: integer, description: Cells per column of slice_indices}
        sample_height: {type: integer, description: Cells per row of slice_indices}
    Preview:
      required: [array, arrays, units, width, height, values]
      properties:
        array: {type: string}
        arrays: {$ref: "#/components/schemas/Strings"}
        units: {type: [string, "null"]}
        width: {type: integer}
        height: {type: integer}
        values: {description: "By row, from the south; null if not finite", type: array, items: {type: [number, "null"]}}
    DatasetDeletion:
      required: [name, tile_count, stored_bytes]
      properties:
        name: {type: string}
        tile_count: {type: integer}
        stored_bytes: {type: integer}
        deleted_version: {type: integer, description: Absent unless the dataset is deleted}
    Dataset:
      required: [name, tile_count, reading_count, stored_bytes, extent, variables]
      properties:
        name: {type: string}
        tile_count: {type: integer}
        reading_count: {type: integer}
        stored_bytes: {type: integer}
        extent:
          type: [object, "null"]
          properties: {bbox: {$ref: "#/components/schemas/Box"}, time: {$ref: "#/components/schemas/Strings"}}
        variables: {type: array, items: {required: [name, units, min, max, sources]}}
    Tile:
      required: [tile_id, version, reading_count, stored_bytes, replicas, unavailable_replicas]
      properties:
        tile_id: {type: string}
        version: {type: integer}
        reading_count: {type: integer}
        stored_bytes: {type: integer}
        source: {type: string, description: The path or URL that the tile was read from}
        replicas: {$ref: "#/components/schemas/Strings"}
        unavailable_replicas: {$ref: "#/components/schemas/Strings"}
    Retention:
      properties:
        snapshot_retention_seconds: {type: integer, minimum: 0}
        result_retention_seconds: {type: integer, minimum: 1}
    Cluster:
      required: [leader, endpoints, version, feature_level, replica_count, under_replicated_tile_count, unavailable_tile_count, nodes]
      properties:
        leader: {type: string}
        endpoints: {$ref: "#/components/schemas/Strings"}
        time: {type: string, description: "The leader's clock, in ISO 8601"}
        version: {type: integer}
        feature_level: {type: integer}
        replica_count: {type: integer}
        under_replicated_tile_count: {type: integer}
        unavailable_tile_count: {type: integer}
        damaged_tile_count: {type: integer}
        damaged_tiles:
          type: array
          items:
            required: [dataset, tile_id, lost_bytes, nodes]
            properties:
              dataset: {type: string}
              tile_id: {type: string}
              lost_bytes: {type: integer}
              nodes: {$ref: "#/components/schemas/Strings"}
        misplaced_tile_count: {type: integer}
        uncompacted_tile_count: {type: integer}
        uncompacted_bytes: {type: integer}
        segment_count: {type: integer}
        under_replicated_result_count: {type: integer}
        is_collection_enabled: {type: boolean}
        catalog_backup_age_seconds: {type: number, description: "Absent if the leader knows of no backup"}
        catalog_backup_lag_seconds: {type: number}
        catalog_backup_node_ids: {$ref: "#/components/schemas/Strings"}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
    Node:
      required: [id, role, state, address]
      properties:
        id: {type: string}
        role: {enum: [coordinator, storage, compute]}
        state: {enum: [starting, live, draining, disk_fault, certificate_fault, dead]}
        address: {type: string}
        host: {type: string}
        rack: {type: [string, "null"]}
        maintenance_seconds: {type: integer, description: "The rest of its maintenance, or 0"}
        max_feature_level: {type: integer, description: Of a storage or compute node}
        min_wire_version: {type: integer, description: Of a storage or compute node}
        max_wire_version: {type: integer, description: Of a storage or compute node}
        is_drained: {type: boolean}
        stored_bytes: {type: integer}
        free_disk_bytes: {type: integer}
        tile_count: {type: integer}
        memory_budget_bytes: {type: integer}
        reserved_bytes: {type: integer}
        query_count: {type: integer}
    User:
      required: [name, role]
      properties:
        name: {type: string}
        role: {enum: [query, ingest, admin]}
        token: {type: string}
        limits: {$ref: "#/components/schemas/UserLimits"}
    UserLimits:
      description: Each is 0 for no limit, and absent for the cluster's default
      properties:
        max_queries: {type: integer, minimum: 0}
        max_running_queries: {type: integer, minimum: 0}
        max_query_seconds: {type: integer, minimum: 0}
