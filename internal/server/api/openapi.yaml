openapi: 3.0.3
info:
  title: Bilberry backup
  version: "1"
  description: >-
    Any node accepts any call. Times are RFC 3339 with nanosecond precision, and ranges are inclusive.
    Admin calls refuse unknown or repeated body fields and query parameters, and body fields that
    are null or an empty string. Names are case-sensitive.
security: [{bearer: []}]

paths:
  /v1/tenants:
    get:
      operationId: list_tenants
      summary: List tenants in the order in which the store sorts NAME/. That is byte order, so shop-2 precedes shop, except that SeaweedFS puts a name before those that extend it. Only the last page has no next_cursor; any page may be short.
      parameters:
        - &cursor {$ref: "#/components/parameters/cursor"}
        - &limit {$ref: "#/components/parameters/limit"}
        - &include_deleted {$ref: "#/components/parameters/include_deleted"}
        - {name: prefix, in: query, description: Only names that start with it., schema: {type: string}}
        - {name: fresh, in: query, description: Wait until the store's listing shows every earlier creation., schema: {type: boolean}}
        - name: search
          in: query
          description: Any part of a name, in any case. With search, node, state or sort, the owners list their live tenants without the store, with size_bytes, lag_seconds and protected, and limit may be 10,000.
          schema: {type: string, maxLength: 128}
        - {name: node, in: query, description: Only the tenants of this node., schema: {type: string}}
        - {name: state, in: query, description: Lagging means over 2 s., schema: {type: string, enum: [protected, unprotected, lagging, fork]}}
        - {name: sort, in: query, description: Names ascend in byte order; lag and size descend., schema: {type: string, enum: [name, lag, size]}}
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/TenantList"}}}}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/tenants/{name}:
    parameters: &tenant [{$ref: "#/components/parameters/name"}]
    put:
      operationId: create
      summary: Create an empty tenant, or import a SQLite file or a SQL dump. The result is txid 0.
      parameters:
        - {$ref: "#/components/parameters/prefer"}
        - {name: dry_run, in: query, description: Check an import and create nothing., schema: {type: boolean}}
        - name: allow
          in: query
          description: Accept a dump that is `empty` or `unterminated`, or has `invalid_utf8` or `new_rowids`, or a database in WAL mode (`missing_wal`). Separate by commas.
          schema: {type: string}
        - {name: retention, in: query, description: This and the following give an import its TenantSettings., schema: {type: string}}
        - {name: double_quoted_strings, in: query, schema: {type: boolean}}
        - {name: max_size_bytes, in: query, schema: {type: integer}}
        - {name: max_fork_count, in: query, schema: {type: integer}}
        - {name: block_writes, in: query, schema: {type: boolean}}
        - {name: delete_protection, in: query, schema: {type: boolean}}
      requestBody:
        content:
          application/json: {schema: {$ref: "#/components/schemas/CreateRequest"}}
          application/vnd.sqlite3: &file {schema: {type: string, format: binary}}
          application/sql: *file
      responses:
        "200":
          description: The status, with the report of an import. A dry run returns the report alone.
          content:
            application/json:
              schema: {anyOf: [{$ref: "#/components/schemas/ImportResult"}, {$ref: "#/components/schemas/ImportReport"}]}
        "202": &operation {$ref: "#/components/responses/Operation"}
        default: *error
    get:
      operationId: get_status
      summary: Get the status. An owner token suffices.
      parameters:
        - &name_or_id
          name: name
          in: path
          required: true
          description: A name or, with the admin token, `id:ID`, which also reaches a deleted tenant whose name was reused.
          schema: {type: string, pattern: "^([A-Za-z0-9][A-Za-z0-9._-]{0,127}|id:[0-9a-f]{32})$"}
        - *include_deleted
      responses: {"200": &status {$ref: "#/components/responses/Status"}, default: *error}
    patch:
      operationId: update_settings
      summary: Change the settings that the body names. History beyond a shorter retention expires for good.
      parameters: [*name_or_id]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TenantSettings"}}}}
      responses: {"200": *status, default: *error}
    delete:
      operationId: delete
      summary: Delete the tenant. Its backup stays restorable until retention ends.
      responses:
        "200": {description: Deleted., content: {application/json: {schema: {$ref: "#/components/schemas/DeleteResult"}}}}
        default: *error
  /v1/tenants/{name}/export:
    parameters: *tenant
    get:
      operationId: export
      summary: Download the live database, read from the engine.
      responses: &database {"200": {$ref: "#/components/responses/Database"}, default: *error}
  /v1/tenants/{name}/download:
    parameters: *tenant
    get:
      operationId: download
      summary: Download the database at a point, restored from the backup.
      parameters: &point
        - *name_or_id
        - {$ref: "#/components/parameters/txid"}
        - {$ref: "#/components/parameters/timestamp"}
        - {name: mark, in: query, description: The name of a mark., schema: {type: string}}
        - &expected_id {name: expected_id, in: query, description: The call fails with conflict if the named tenant has another id., schema: {type: string}}
      responses: *database
  /v1/tenants/{name}/point:
    parameters: *tenant
    get:
      operationId: resolve_point
      summary: Resolve a point to a commit. An owner token suffices.
      parameters: *point
      responses:
        "200": {description: The commit., content: {application/json: {schema: &receipt {$ref: "#/components/schemas/Receipt"}}}}
        default: *error
  /v1/tenants/{name}/commits:
    parameters: *tenant
    get:
      operationId: list_commits
      summary: List the retained commits, oldest first. Ranges are inclusive. An owner token suffices. Any page may be short.
      parameters:
        - *name_or_id
        - *expected_id
        - {name: from_txid, in: query, schema: {type: integer, format: int64, minimum: 0}}
        - {name: to_txid, in: query, schema: {type: integer, format: int64, minimum: 0}}
        - {name: from_time, in: query, schema: {type: string, format: date-time}}
        - {name: to_time, in: query, schema: {type: string, format: date-time}}
        - {name: table, in: query, description: A table whose rows or definition the commit has changed., schema: {type: string, minLength: 1}}
        - {name: schema_changed, in: query, schema: {type: boolean}}
        - {name: min_rows, in: query, description: "The lowest sum of the row counts, of table if that is given.", schema: {type: integer, format: int64, minimum: 0}}
        - {name: skip_uncounted, in: query, description: "Leaves out the commits without row counts, which otherwise pass each filter that they cannot decide.", schema: {type: boolean}}
        - {$ref: "#/components/parameters/cursor"}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/CommitList"}}}}
        default: *error
  /v1/tenants/{name}/diff:
    parameters: *tenant
    get:
      operationId: read_diff
      summary: List the rows that differ between two points, by table and key. Any page may be short or empty. An owner token suffices.
      parameters:
        - *name_or_id
        - *expected_id
        - {name: txid, in: query, description: "One commit, instead of both points.", schema: {type: integer, format: int64, minimum: 1}}
        - {name: from_txid, in: query, description: The first point. It may be the later one., schema: {type: integer, format: int64, minimum: 0}}
        - {name: from_time, in: query, schema: {type: string, format: date-time}}
        - {name: from_mark, in: query, schema: {type: string}}
        - {name: to_txid, in: query, description: The second point. The default is the latest commit., schema: {type: integer, format: int64, minimum: 0}}
        - {name: to_time, in: query, schema: {type: string, format: date-time}}
        - {name: to_mark, in: query, schema: {type: string}}
        - {name: table, in: query, description: Its name at either point. A virtual table selects its shadow tables., schema: {type: string}}
        - {name: format, in: query, description: With sql a page has sql instead of changes., schema: {type: string, enum: [json, sql], default: json}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - *cursor
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/DiffPage"}}}}
        default: *error
  /v1/tenants/{name}/generations:
    parameters: *tenant
    get:
      operationId: list_generations
      summary: List the generations, oldest first.
      parameters: [*name_or_id, *expected_id]
      responses:
        "200": {description: The chain., content: {application/json: {schema: {$ref: "#/components/schemas/GenerationList"}}}}
        default: *error
  /v1/tenants/{name}/sync:
    parameters: *tenant
    post: {operationId: sync, summary: Publish all commits so far., parameters: &async [{$ref: "#/components/parameters/prefer"}], responses: &status_or_operation {"200": *status, "202": *operation, default: *error}}
  /v1/tenants/{name}/snapshot:
    parameters: *tenant
    post: {operationId: snapshot, summary: Start a generation and upload its snapshot., parameters: *async, responses: *status_or_operation}
  /v1/tenants/{name}/compact:
    parameters: *tenant
    post: {operationId: compact, summary: Compact everything published to the top level., parameters: *async, responses: *status_or_operation}
  /v1/tenants/{name}/fork:
    parameters: *tenant
    post:
      operationId: fork
      summary: Create a tenant from a point. An owner token suffices.
      parameters: [{$ref: "#/components/parameters/prefer"}, *expected_id]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ForkRequest"}}}}
      responses:
        "200": {description: The fork accepts writes., content: {application/json: {schema: {$ref: "#/components/schemas/ForkResult"}}}}
        "202": *operation
        default: *error
  /v1/tenants/{name}/forks:
    parameters: *tenant
    get:
      operationId: list_forks
      summary: List the live forks of a tenant. An owner token sees those that it made. Any page may be short.
      parameters: [*cursor, *limit]
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/TenantList"}}}}
        default: *error
  /v1/tenants/{name}/reset:
    parameters: *tenant
    post:
      operationId: reset
      summary: Give a fork the content of a point of its source, as one new transaction. The token that made it suffices.
      parameters: *async
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/RestoreRequest"}}}}
      responses:
        "200": {description: Reset., content: {application/json: {schema: {$ref: "#/components/schemas/RestoreResult"}}}}
        "202": *operation
        default: *error
  /v1/tenants/{name}/restore:
    parameters: *tenant
    post:
      operationId: restore
      summary: Restore a point in place, as one new transaction. An owner token suffices.
      parameters:
        - {$ref: "#/components/parameters/prefer"}
        - *expected_id
        - {name: keep_deleted, in: query, description: Fail with tenant_not_found instead of undeleting a deleted tenant., schema: {type: boolean}}
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/RestoreRequest"}}}}
      responses:
        "200": {description: Restored., content: {application/json: {schema: {$ref: "#/components/schemas/RestoreResult"}}}}
        "202": *operation
        default: *error
  /v1/tenants/{name}/marks:
    parameters: *tenant
    post:
      operationId: create_mark
      summary: Name a point, and keep it restorable beyond retention. A repetition for the same txid only postpones the expiry. An owner token suffices.
      parameters: [*expected_id]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/MarkRequest"}}}}
      responses:
        "200": {description: Marked., content: {application/json: {schema: {$ref: "#/components/schemas/Mark"}}}}
        default: *error
    get:
      operationId: list_marks
      summary: List the marks by txid. A tenant has at most 100. An owner token suffices.
      parameters: [*name_or_id, *expected_id]
      responses:
        "200": {description: Every mark., content: {application/json: {schema: {$ref: "#/components/schemas/MarkList"}}}}
        default: *error
  /v1/tenants/{name}/marks/{mark}:
    parameters: *tenant
    delete:
      operationId: delete_mark
      summary: Delete a mark. An owner token suffices, unless an administrator made the mark.
      parameters:
        - {name: mark, in: path, required: true, schema: {type: string}}
        - *expected_id
        - {name: dry_run, in: query, description: Only return the mark., schema: {type: boolean}}
      responses:
        "200": {description: The deleted mark., content: {application/json: {schema: {$ref: "#/components/schemas/Mark"}}}}
        default: *error
  /v1/tenants/{name}/revert:
    parameters: *tenant
    post:
      operationId: revert
      summary: Undo the row changes of commits, as one new transaction that keeps later writes. An owner token suffices.
      parameters: [{$ref: "#/components/parameters/prefer"}, *expected_id]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RevertRequest"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/RevertResult"}}}}
        "202": *operation
        default: *error
  /v1/tenants/{name}/restore-table:
    parameters: *tenant
    post:
      operationId: restore_table
      summary: Create one table as it was at a point, as one new transaction. An owner token suffices.
      parameters: [{$ref: "#/components/parameters/prefer"}, *expected_id]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RestoreTableRequest"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/RestoreTableResult"}}}}
        "202": *operation
        default: *error
  /v1/tenants/{name}/verify:
    parameters: *tenant
    post:
      operationId: verify
      summary: Check the retained objects and repair the chain.
      parameters: [*name_or_id, {$ref: "#/components/parameters/prefer"}, *expected_id]
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/VerifyRequest"}}}}
      responses:
        "200": {description: Checked., content: {application/json: {schema: {$ref: "#/components/schemas/VerifyResult"}}}}
        "202": *operation
        default: *error
  /v1/tenants/{name}/cutover:
    parameters: *tenant
    post:
      operationId: cutover
      summary: Make a followed tenant writable and its file read-only, once both are proved equal. A repetition finishes an interrupted call.
      parameters: *async
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/CutoverRequest"}}}}
      responses:
        "200": {description: The status afterwards., content: {application/json: {schema: {$ref: "#/components/schemas/CutoverResult"}}}}
        "202": *operation
        default: *error
  /v1/tenants/{name}/source:
    parameters: *tenant
    put:
      operationId: register_source
      summary: For bilberry agent, as are the next five calls. An agent token suffices. Start a session that ends all earlier ones, or an initial copy.
      requestBody: &agent_json {required: true, content: {application/json: {schema: {type: object, description: See docs/internals/following.md.}}}}
      responses: &agent_reply
        "200": {description: See docs/internals/following.md., content: {application/json: {schema: {type: object}}}}
        default: *error
  /v1/tenants/{name}/source/page-hashes:
    parameters: *tenant
    post:
      operationId: read_page_hashes
      summary: Hash consecutive pages, staged ones included.
      requestBody: &agent_binary {required: true, content: {application/octet-stream: *file}}
      responses: {"200": {description: The hashes., content: {application/octet-stream: *file}}, default: *error}
  /v1/tenants/{name}/source/pages:
    parameters: *tenant
    post: {operationId: stage_pages, summary: "Stage pages of a copy, a resync or a large transaction.", requestBody: *agent_binary, responses: *agent_reply}
  /v1/tenants/{name}/source/transactions:
    parameters: *tenant
    post: {operationId: commit_transactions, summary: Commit transactions on a given txid and checksum., requestBody: *agent_binary, responses: *agent_reply}
  /v1/tenants/{name}/source/cutover-report:
    parameters: *tenant
    post: {operationId: report_cutover, summary: Report a step of a cutover and get the next one., requestBody: *agent_json, responses: *agent_reply}
  /v1/sources/heartbeat:
    post: {operationId: send_heartbeat, summary: Send the watermarks of all files of one agent., requestBody: *agent_binary, responses: *agent_reply}
  /v1/agent-tokens:
    post:
      operationId: create_agent_token
      summary: Issue a token that only creates and feeds followed tenants under a name prefix.
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/AgentTokenRequest"}}}}
      responses: {"200": {description: The token., content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}, default: *error}
    get:
      operationId: list_agent_tokens
      summary: List the valid agent tokens, without their secrets.
      responses: {"200": {description: All of them., content: {application/json: {schema: {$ref: "#/components/schemas/AgentTokenList"}}}}, default: *error}
  /v1/agent-tokens/revoke:
    post:
      operationId: revoke_agent_tokens
      summary: Revoke one agent token, or all. The call takes 5 s, after which no node that reaches the store accepts them.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RevokeRequest"}}}}
      responses: {"200": {description: Revoked., content: {application/json: {schema: {$ref: "#/components/schemas/RevokeResult"}}}}, default: *error}
  /v1/tenants/{name}/purge:
    parameters: *tenant
    post:
      operationId: purge
      summary: Erase a deleted tenant's data from every node and the store. A repetition finishes it, and gives a new receipt.
      parameters: [*name_or_id, {$ref: "#/components/parameters/prefer"}, *expected_id]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PurgeRequest"}}}}
      responses:
        "200": {description: The receipt., content: {application/json: {schema: {$ref: "#/components/schemas/PurgeResult"}}}}
        "202": *operation
        default: *error
  /v1/staff-tokens:
    post:
      operationId: create_staff_token
      summary: Issue a named, expiring token with a role. Only the admin token may.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/StaffTokenRequest"}}}}
      responses: {"200": {description: The token., content: {application/json: {schema: {$ref: "#/components/schemas/StaffToken"}}}}, default: *error}
    get:
      operationId: list_staff_tokens
      summary: List the valid staff tokens, without their secrets.
      responses: {"200": {description: All of them., content: {application/json: {schema: {$ref: "#/components/schemas/StaffTokenList"}}}}, default: *error}
  /v1/staff-tokens/revoke:
    post:
      operationId: revoke_staff_tokens
      summary: Revoke one staff token, those of one name, or all. The call takes 5 s, after which no node that reaches the store accepts them.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/StaffRevokeRequest"}}}}
      responses: {"200": {description: Revoked., content: {application/json: {schema: {$ref: "#/components/schemas/RevokeResult"}}}}, default: *error}
  /v1/caller:
    get:
      operationId: get_caller
      summary: Describe the caller's admin or staff token.
      responses: {"200": {description: The caller., content: {application/json: {schema: {$ref: "#/components/schemas/Caller"}}}}, default: *error}
  /v1/audit:
    get:
      operationId: read_audit_log
      summary: List the audit records of all nodes, oldest first. A page may be short or empty and still have next_cursor.
      parameters:
        - {name: tenant, in: query, schema: {type: string}}
        - {name: holder, in: query, description: The name of a staff token or an actor., schema: {type: string}}
        - {name: from_time, in: query, schema: {type: string, format: date-time}}
        - {name: to_time, in: query, schema: {type: string, format: date-time}}
        - *cursor
        - *limit
      responses: {"200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/AuditPage"}}}}, default: *error}
  /v1/usage:
    get:
      operationId: list_usage
      summary: Report each tenant's usage from from_time up to but excluding to_time, by default in the current month of UTC.
      parameters:
        - &period_from {name: from_time, in: query, schema: {type: string, format: date-time}}
        - &period_to {name: to_time, in: query, schema: {type: string, format: date-time}}
        - &any_tenant {name: tenant, in: query, description: Selects every tenant that has had this name., schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - *cursor
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100000, default: 100}}
      responses: {"200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/UsageReport"}}}}, default: *error}
  /v1/tenants/{name}/usage:
    parameters: *tenant
    get:
      operationId: get_usage
      summary: Report the usage of one tenant, as /v1/usage does.
      parameters: [*name_or_id, *period_from, *period_to]
      responses: {"200": {description: The usage., content: {application/json: {schema: {$ref: "#/components/schemas/TenantUsageReport"}}}}, default: *error}
  /v1/verifications:
    get:
      operationId: list_verifications
      summary: List the checks of all backups, oldest first. The times are inclusive. A page may be short or empty and still have next_cursor.
      parameters: [*period_from, *period_to, *any_tenant, *cursor, *limit]
      responses: &verification_page
        {"200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/VerificationPage"}}}}, default: *error}
  /v1/tenants/{name}/verifications:
    parameters: *tenant
    get:
      operationId: list_tenant_verifications
      summary: List the checks of one tenant's backup, as /v1/verifications does.
      parameters: [*name_or_id, *period_from, *period_to, *cursor, *limit]
      responses: *verification_page
  /v1/tenants/{name}/move:
    parameters: *tenant
    post:
      operationId: move
      summary: Move the tenant to another node.
      parameters: *async
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/MoveRequest"}}}}
      responses: *status_or_operation
  /v1/tenants/{name}/tokens:
    parameters: *tenant
    post:
      operationId: create_token
      summary: Issue a tenant token.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}}
      responses:
        "200": {description: Issued., content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: *error
  /v1/tenants/{name}/tokens/revoke:
    parameters: *tenant
    post:
      operationId: revoke_tokens
      summary: Revoke one token or all of them.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RevokeRequest"}}}}
      responses:
        "200": {description: Revoked., content: {application/json: {schema: {$ref: "#/components/schemas/RevokeResult"}}}}
        default: *error
  /v1/nodes:
    get:
      operationId: list_nodes
      summary: List the registered nodes in id order.
      parameters: [*cursor, *limit]
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}}
        default: *error
  /v1/nodes/{node}/drain:
    parameters: &node [{$ref: "#/components/parameters/node"}]
    post:
      operationId: drain
      summary: Move every tenant off the node.
      parameters: *async
      responses:
        "200": {description: Drained., content: {application/json: {schema: {$ref: "#/components/schemas/DrainResult"}}}}
        "202": *operation
        default: *error
  /v1/nodes/{node}/remove:
    parameters: *node
    post:
      operationId: remove_node
      summary: Declare the machine of an unreachable node gone for good. Recoveries take its disk for empty, and listings omit it.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RemoveNodeRequest"}}}}
      responses:
        "200": {description: Removed., content: {application/json: {schema: {$ref: "#/components/schemas/RemoveNodeResult"}}}}
        default: *error
  /v1/nodes/{node}/accept-loss:
    parameters: *node
    post:
      operationId: accept_loss
      summary: Recover the node's log from fewer than two copies, and reassign its tenants whose backups are damaged. Acknowledged writes may be lost.
      parameters: *async
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AcceptLossRequest"}}}}
      responses:
        "200": {description: What is at risk., content: {application/json: {schema: {$ref: "#/components/schemas/AcceptLossResult"}}}}
        "202": *operation
        default: *error
  /v1/positions:
    get:
      operationId: get_positions
      summary: Get the positions of this node's tenants.
      responses:
        "200": {description: The positions., content: {application/json: {schema: {$ref: "#/components/schemas/PositionList"}}}}
        default: *error
  /v1/fleet:
    get:
      operationId: get_fleet
      summary: Summarise the lag, nodes, and worst and unprotected tenants.
      parameters: [{name: local, in: query, description: Summarise only this node., schema: &boolean {type: boolean}}]
      responses:
        "200": {description: The summary., content: {application/json: {schema: {$ref: "#/components/schemas/Fleet"}}}}
        default: *error
  /v1/operations/{id}:
    get:
      operationId: get_operation
      summary: Poll an operation, with the admin token or the token that started it.
      parameters:
        - {name: id, in: path, required: true, schema: &string {type: string}}
        - {name: wait, in: query, description: "Wait this long for the end, such as 500ms; at most 30s.", schema: *string}
      responses: {"200": *operation, default: *error}
  /db/{name}/v2/pipeline:
    parameters: &database_name
      - name: name
        in: path
        required: true
        description: A tenant's name. NAME@POINT reads it at a txid or an RFC 3339 time, and needs owner access.
        schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}(@.+)?$"}
    post:
      operationId: pipeline_v2
      summary: Hrana 2 pipeline.
      parameters: &hrana_parameters
        - name: Bilberry-Query-Timeout
          in: header
          description: Replaces query_timeout for each statement of the request, such as 2h. Admin token only.
          schema: *string
      requestBody: &hrana_request {required: true, content: {application/json: {schema: {type: object}}}}
      responses: &hrana_response {default: {description: See the Hrana specification.}}
  /db/{name}/v3/pipeline:
    parameters: *database_name
    post: {operationId: pipeline_v3, summary: Hrana 3 pipeline., parameters: *hrana_parameters, requestBody: *hrana_request, responses: *hrana_response}
  /db/{name}/v3/cursor:
    parameters: *database_name
    post: {operationId: cursor_v3, summary: Hrana 3 cursor., parameters: *hrana_parameters, requestBody: *hrana_request, responses: *hrana_response}
  /db/{name}/v3-protobuf/pipeline:
    parameters: *database_name
    post:
      operationId: pipeline_protobuf
      summary: Hrana 3 pipeline in Protobuf.
      parameters: *hrana_parameters
      requestBody: &protobuf_request {content: {application/x-protobuf: {schema: {type: string, format: binary}}}}
      responses: *hrana_response
  /db/{name}/v3-protobuf/cursor:
    parameters: *database_name
    post:
      operationId: cursor_protobuf
      summary: Hrana 3 cursor in Protobuf.
      parameters: *hrana_parameters
      requestBody: *protobuf_request
      responses: *hrana_response
  /db/{name}/:
    parameters: *database_name
    get:
      operationId: socket
      summary: Hrana over WebSocket. The token is in the first message.
      security: []
      responses: {"101": {description: Upgraded.}, default: {$ref: "#/components/responses/Error"}}
  /db/{name}/v3-protobuf:
    parameters: *database_name
    get: {operationId: probe_protobuf, summary: Hrana version probe., security: [], responses: {"200": {description: Supported.}}}
  /db/{name}/v2:
    parameters: *database_name
    get: {operationId: probe_v2, summary: Hrana version probe., security: [], responses: {"200": {description: Supported.}}}
  /db/{name}/v3:
    parameters: *database_name
    get: {operationId: probe_v3, summary: Hrana version probe., security: [], responses: {"200": {description: Supported.}}}
  /healthz:
    get:
      operationId: get_health
      summary: Liveness. A store outage shows in the body.
      security: []
      responses: {"200": &health {$ref: "#/components/responses/Health"}}
  /readyz:
    get: {operationId: get_readiness, summary: Readiness., security: [], responses: {"200": *health, "503": *health}}
  /metrics:
    get: {operationId: get_metrics, summary: Prometheus metrics., security: [], responses: {"200": {description: Text exposition format.}}}
  /v1/openapi.yaml:
    get: {operationId: get_openapi, summary: This document., security: [], responses: {"200": {description: YAML.}}}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: The admin token or a tenant token.}
  parameters:
    name: {name: name, in: path, required: true, schema: &name {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$"}}
    node: {name: node, in: path, required: true, schema: *string}
    cursor: {name: cursor, in: query, description: The next_cursor of the previous page., schema: *string}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    include_deleted: {name: include_deleted, in: query, schema: *boolean}
    txid: {name: txid, in: query, schema: &integer {type: integer, format: int64, minimum: 0}}
    timestamp: {name: timestamp, in: query, schema: &time {type: string, format: date-time}}
    prefer: {name: Prefer, in: header, description: With respond-async the call returns 202 and an operation., schema: *string}
  responses:
    Error: {description: The call failed., content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
    Status: {description: The status., content: {application/json: {schema: &tenant_status {$ref: "#/components/schemas/TenantStatus"}}}}
    Operation: {description: The operation., content: {application/json: {schema: {$ref: "#/components/schemas/Operation"}}}}
    Health:
      description: The health of this node.
      content:
        application/json:
          schema:
            allOf:
              - {$ref: "#/components/schemas/Health"}
              - {type: object, required: [status], properties: {status: {type: string, enum: [ok, degraded, not_ready]}}}
    Database:
      description: A SQLite file.
      headers:
        Bilberry-Txid: {required: true, schema: *integer}
        Bilberry-Timestamp: {required: true, schema: *time}
        Bilberry-Checksum: {required: true, schema: &hex {type: string, pattern: "^[0-9a-f]{32}$"}}
      content: {application/vnd.sqlite3: *file}
  schemas:
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          type: string
          enum: [invalid_request, unauthorized, forbidden, not_found, tenant_not_found, tenant_exists, conflict,
            not_backed_up, point_expired, object_missing, object_corrupt, too_large, rate_limited, backlog_full, quota_exceeded,
            timestamp_uncertain, not_captured, source_fenced, source_diverged, unavailable, outcome_unknown, internal]
        message: *string
        key: {type: string, description: The bucket-relative key of the missing or corrupt object.}
        from_txid: {type: integer, description: The first txid that an uncertain timestamp may select.}
        to_txid: {type: integer, description: The last txid that an uncertain timestamp may select.}
        conflict_count: {type: integer, description: The number of rows that a revert cannot undo.}
        conflicts: &conflicts {type: array, description: The first 100 at most., items: {$ref: "#/components/schemas/RevertConflict"}}
    Point:
      type: object
      description: At most one field. With none, the latest acknowledged commit.
      properties: {txid: *integer, timestamp: *time, mark: {type: string}}
    DiffPage:
      type: object
      required: [from, to, schema_changes, changes]
      properties:
        from: *receipt
        to: *receipt
        schema_changes: {type: array, description: Empty after the first page., items: {$ref: "#/components/schemas/SchemaChange"}}
        changes: {type: array, items: {$ref: "#/components/schemas/RowChange"}}
        sql: {type: string, description: The parts of all pages together are one transaction that changes the first point into the second.}
        next_cursor: *string
    SchemaChange:
      type: object
      required: [operation, type, name, table, before, after]
      properties:
        operation: {type: string, enum: [create, alter, drop]}
        type: {type: string, enum: [table, index, view, trigger]}
        name: *string
        old_name: {type: string, description: The former name of a renamed table.}
        table: *string
        before: &definition {type: string, nullable: true, description: "The CREATE statement, or null if the object is absent."}
        after: *definition
    RowChange:
      type: object
      required: [table, operation, key, before, after]
      properties:
        table: *string
        virtual_table: {type: string, description: Set if the table is one of its shadow tables.}
        operation: {type: string, enum: [insert, update, delete]}
        key: {type: object, description: "The rowid, under the name of the INTEGER PRIMARY KEY if there is one, or the primary key of a WITHOUT ROWID table."}
        before: &row
          type: object
          nullable: true
          description: >-
            Each column's value, or null if the row is absent. A value is null, a 64-bit integer, a number with a decimal point
            or an exponent, a string, or an object whose type is blob or text (not UTF-8) with base64, or float with the value
            Infinity or -Infinity.
        after: *row
    Receipt:
      type: object
      required: [txid, timestamp, checksum]
      properties: {txid: *integer, timestamp: *time, checksum: *hex}
    Range:
      type: object
      required: [from_txid, to_txid, from_time, to_time]
      properties: {from_txid: *integer, to_txid: *integer, from_time: *time, to_time: *time}
    CommitList:
      type: object
      required: [commits, lost, oldest_txid, latest_txid]
      properties:
        commits: {type: array, items: {$ref: "#/components/schemas/Commit"}}
        lost:
          type: array
          description: The txids of this page whose commits the backup lacks.
          items: {type: object, required: [from_txid, to_txid], properties: {from_txid: *integer, to_txid: *integer}}
        oldest_txid: {type: integer, format: int64, description: The txid from which the tenant retains its own commits.}
        latest_txid: *integer
        next_cursor: *string
    Commit:
      type: object
      required: [txid, timestamp, counted, schema_changed, page_count, tables]
      properties:
        txid: *integer
        timestamp: *time
        counted: {type: boolean, description: False if the commit has no row counts. Its tables are then empty.}
        schema_changed: {type: boolean, nullable: true, description: Null if it is unknown.}
        page_count: {type: integer, nullable: true, description: The number of changed pages. Null if it is unknown.}
        tables:
          type: array
          items:
            type: object
            required: [name, inserted, updated, deleted]
            properties: {name: *string, inserted: *integer, updated: *integer, deleted: *integer}
        schema_tables: {type: array, items: *string, description: "The tables and views whose definition, indexes or triggers have changed."}
        origin: {type: string, enum: [import, rewind, resync], description: Set for a state that no transaction has made.}
        source: {type: string, description: The tenant from which a fork has inherited the commit.}
    CreateRequest:
      type: object
      properties:
        page_size: {type: integer, enum: [512, 1024, 2048, 4096, 8192, 16384, 32768, 65536], default: 4096}
        auto_vacuum: {type: integer, enum: [0, 1, 2], default: 0}
        double_quoted_strings: {type: boolean, description: False by default once every node is upgraded.}
        retention: {type: string, description: A duration such as 720h. The default is the node's setting.}
        max_size_bytes: &max_size {type: integer, minimum: 0, description: The size beyond which the database does not grow. 0 is no limit.}
        max_fork_count: &max_forks
          type: integer
          minimum: -1
          maximum: 5000
          description: Live forks, with forks of forks. -1 selects the default, 100 by owner tokens, for which a status omits the field.
        block_writes: &block_writes {type: boolean, description: Refuses every write.}
        delete_protection: &delete_protection {type: boolean, description: Refuses the deletion of the tenant.}
    ImportResult:
      allOf:
        - {$ref: "#/components/schemas/TenantStatus"}
        - {type: object, properties: {import: {$ref: "#/components/schemas/ImportReport"}}}
    ImportReport:
      type: object
      required: [format, size_bytes, page_size, changes, differences]
      properties:
        format: {type: string, enum: [database, dump]}
        size_bytes: {type: integer}
        page_size: {type: integer}
        table_count: {type: integer}
        row_count: {type: integer, description: Without the rows of virtual tables.}
        changes: {type: array, items: {$ref: "#/components/schemas/ImportNote"}, description: Empty if the tenant has a file's bytes.}
        differences: {type: array, items: {$ref: "#/components/schemas/ImportNote"}, description: Behaviour that stock SQLite may lack.}
    ImportNote:
      type: object
      required: [code, message]
      properties: {code: {type: string}, message: {type: string}}
    TenantStatus:
      type: object
      required: [name, id, owner, commit_txid, backup_txid, backup_time, lag_seconds, generation, restorable, lost, verified_at]
      properties:
        name: *string
        id: *hex
        owner: {type: string, description: A node id.}
        commit_txid: *integer
        backup_txid: {type: integer, format: int64, description: The published position.}
        backup_time: {type: string, format: date-time, description: The latest restorable time.}
        lag_seconds: {type: number, description: The age of the oldest unpublished commit.}
        generation: *string
        restorable: &ranges {type: array, items: {$ref: "#/components/schemas/Range"}}
        lost: *ranges
        verified_at: &optional_time {type: string, format: date-time, nullable: true}
        protected: {type: boolean, description: False while the chain is broken and its repair is incomplete.}
        hydrated: {type: boolean, description: False while the owner reads some pages from the object store.}
        standby: {type: string, description: The node that keeps a second copy for a quick failover.}
        snapshot_pending_since: *time
        page_size: *integer
        size_bytes: *integer
        created_at: *time
        deleted_at: *time
        settings: {$ref: "#/components/schemas/TenantSettings"}
        forked_from: &origin {type: object, properties: {tenant: *string, tenant_id: *hex, txid: *integer}}
        expires_at: {type: string, format: date-time, description: When the fork is deleted.}
        shared: {type: boolean, description: True while the fork reads its source's objects and stores only its changes.}
        source: {$ref: "#/components/schemas/Source"}
        uncaptured: {type: array, items: {$ref: "#/components/schemas/Range"}, description: "The periods whose commits the agent missed, with the txids before and after each."}
        uncertain: {type: array, items: {$ref: "#/components/schemas/Range"}, description: "The periods whose commits have a txid but no exact time, because the agent was stopped or delayed, or its clock wrong."}
    Source:
      type: object
      description: The file that a read-only tenant follows.
      required: [state, host, path, last_contact_at]
      properties:
        state: {type: string, enum: [copying, following, resyncing, silent]}
        host: *string
        path: *string
        last_contact_at: *time
        file_removed: {type: boolean, description: True if the source is silent because its file was removed. A later owner does not know that.}
        copied_bytes: {type: integer, description: The size of the pages that a copy or resync has staged.}
        cutover: {type: string, enum: [verify, fence, aborted], description: The step of a cutover that is under way. It is aborted until the agent has seen an abort.}
    CutoverRequest:
      type: object
      properties: {dry_run: *boolean, abort: *boolean}
    CutoverResult:
      allOf:
        - {$ref: "#/components/schemas/TenantStatus"}
        - type: object
          properties:
            txid: {type: integer, description: The state at which file and tenant were proved equal.}
            checksum: *hex
            pause_seconds: {type: number, description: How long neither side accepted writes.}
            import: {$ref: "#/components/schemas/ImportReport"}
    AgentTokenRequest:
      type: object
      properties: {name_prefix: {type: string, description: Without it any name is allowed.}, expires_at: *time, expires_in: *string}
    StaffTokenRequest:
      type: object
      required: [name, role]
      description: Without an expiry the token lasts 90 days. The maximum is 366.
      properties: {name: *string, role: &staff_role {type: string, enum: [viewer, support, admin]}, expires_at: *time, expires_in: *string}
    StaffToken:
      type: object
      properties: {token: {type: string, description: Only at its creation.}, id: *string, name: *string, role: *staff_role, created_at: *time, expires_at: *time}
    StaffTokenList:
      type: object
      properties: {tokens: {type: array, items: {$ref: "#/components/schemas/StaffToken"}}}
    StaffRevokeRequest:
      type: object
      description: Exactly one field.
      properties: {name: *string, id: *string, token: *string, all: {type: boolean}}
    Caller:
      type: object
      properties: {name: *string, role: {type: string, enum: [viewer, support, admin, root]}, expires_at: *optional_time}
    TenantUsage:
      type: object
      properties:
        name: *string
        id: *hex
        account: {type: string, description: The tenant whose owner token made this fork or its source.}
        requests: {type: integer}
        commits: {type: integer}
        rows_written: {type: integer}
        database_bytes: {type: integer, description: At the end of the period.}
        backup_bytes: {type: integer, description: At the end of the period.}
        deleted: *boolean
    UsagePeriod:
      type: object
      properties:
        from_time: *time
        to_time: *time
        error_bound_seconds: {type: number, description: The most activity that a crash of a node omits or that falls into the preceding period.}
        unconfirmed_nodes: &unconfirmed_nodes {type: array, items: *string, description: Nodes that did not confirm the upload of their latest records.}
        damaged_objects: &damaged_records {type: array, items: *string, description: Unreadable objects that may hold further records.}
    TenantUsageReport:
      allOf: [{$ref: "#/components/schemas/TenantUsage"}, {$ref: "#/components/schemas/UsagePeriod"}]
    UsageReport:
      allOf:
        - {$ref: "#/components/schemas/UsagePeriod"}
        - {type: object, properties: {tenants: {type: array, items: {$ref: "#/components/schemas/TenantUsage"}}, next_cursor: *string}}
    VerificationPage:
      type: object
      properties:
        verifications:
          type: array
          items:
            type: object
            properties:
              time: *time
              tenant: *string
              tenant_id: *hex
              node: *string
              check: {type: string, enum: [restore, page_sample, objects, verify, verify_range]}
              requested: *boolean
              txid: {type: integer}
              checksum: *hex
              result: {type: string, description: ok or an error code.}
              message: *string
        next_cursor: *string
        unconfirmed_nodes: *unconfirmed_nodes
        damaged_objects: *damaged_records
    AuditPage:
      type: object
      properties:
        records:
          type: array
          items:
            type: object
            properties:
              {id: *string, time: *time, node: *string, action: *string, actor: *string, holder: *string, role: *staff_role,
              client: *string, tenant: *string, outcome: *string, details: {type: object}}
        next_cursor: *string
        damaged_objects: {type: array, items: *string, description: Unreadable objects that may hold further records of this page.}
        unconfirmed_nodes: {type: array, items: *string, description: Nodes that did not confirm the upload of their latest records.}
    AgentTokenList:
      type: object
      properties:
        tokens: {type: array, items: {type: object, properties: {id: *string, name_prefix: *string, created_at: *time, expires_at: *optional_time}}}
    TenantSettings:
      type: object
      properties:
        retention: {type: string, description: A duration such as 720h. Absent from a status while it is unknown and nothing expires.}
        double_quoted_strings: {type: boolean, description: Whether an unknown name in double quotes is taken for a string.}
        max_size_bytes: *max_size
        max_fork_count: *max_forks
        block_writes: *block_writes
        delete_protection: *delete_protection
    TenantEntry:
      type: object
      properties:
        name: *string
        id: *hex
        owner: *string
        created_at: *time
        deleted_at: *time
        name_reused: *boolean
        name_unconfirmed: *boolean
        forked_from: *origin
        expires_at: *time
        shared: *boolean
        size_bytes: *integer
        lag_seconds: {type: number}
        protected: *boolean
    TenantList:
      type: object
      properties:
        tenants: {type: array, items: {$ref: "#/components/schemas/TenantEntry"}}
        next_cursor: *string
        missing_nodes: {type: array, items: *string, description: Nodes whose tenants the page may lack.}
    TenantPosition:
      type: object
      properties: {name: *string, commit_txid: *integer, backup_txid: *integer}
    PositionList:
      type: object
      properties: {tenants: {type: array, items: {$ref: "#/components/schemas/TenantPosition"}}}
    DeleteResult:
      type: object
      properties: {name: *string, id: *hex}
    Parent:
      type: object
      nullable: true
      properties: {tenant: *string, tenant_id: *hex, generation: *string, txid: *integer}
    Segment:
      allOf:
        - {$ref: "#/components/schemas/Range"}
        - {type: object, properties: {level: *integer, size_bytes: *integer}}
    Generation:
      type: object
      properties:
        id: *string
        parent: {$ref: "#/components/schemas/Parent"}
        reason: *string
        base_txid: *integer
        base_time: *time
        base_checksum: *hex
        created_at: *time
        snapshot_pending: *boolean
        superseded: {type: boolean, description: The snapshot was cancelled. The points restore through the parent.}
        snapshot_bytes: *integer
        segments: {type: array, items: {$ref: "#/components/schemas/Segment"}}
    GenerationList:
      type: object
      properties: {generations: {type: array, items: {$ref: "#/components/schemas/Generation"}}}
    ForkRequest:
      allOf:
        - {$ref: "#/components/schemas/Point"}
        - type: object
          required: [name]
          properties:
            name: *name
            expires_in: {type: string, description: The time until its deletion such as 2h. Up to 7d it stays shared.}
    ForkResult:
      allOf:
        - *tenant_status
        - type: object
          required: [receipt]
          properties:
            receipt: *receipt
            token: {type: string, description: An owner token for the fork if an owner token made the call.}
    RestoreRequest:
      allOf:
        - {$ref: "#/components/schemas/Point"}
        - type: object
          properties:
            dry_run: {type: boolean, description: Change nothing and return what the call would.}
            idempotency_key: {type: string, maxLength: 64, description: A call with one of the tenant's last 64 keys returns that result and changes nothing.}
    RestoreResult:
      allOf:
        - *tenant_status
        - type: object
          required: [undo_txid, receipt, discarded_commit_count]
          properties:
            undo_txid: *integer
            receipt: *receipt
            discarded_commit_count: {type: integer, format: int64, nullable: true, description: The commits that led to undo_txid but not to the point. Null if unknown.}
            unknown_count_reason: {type: string, description: Why discarded_commit_count is null.}
            dry_run: {type: boolean}
            repeated: {type: boolean, description: An earlier call with the idempotency_key had this result.}
    MarkRequest:
      allOf:
        - {$ref: "#/components/schemas/Point"}
        - type: object
          required: [name]
          properties:
            name: *name
            expires_in: {type: string, description: The time until its deletion such as 90d. Without it the mark never expires.}
            dry_run: {type: boolean, description: Make every check and create no mark.}
    Mark:
      type: object
      required: [name, receipt, created_at, restorable]
      properties:
        name: *name
        receipt: *receipt
        created_at: *time
        expires_at: *time
        restorable: {type: boolean, description: False if an object that the point needs is known to be damaged.}
    MarkList: {type: object, required: [marks], properties: {marks: {type: array, items: {$ref: "#/components/schemas/Mark"}}}}
    RevertRequest:
      type: object
      description: Either txid, or from_txid and to_txid, which are inclusive.
      properties:
        txid: *integer
        from_txid: *integer
        to_txid: *integer
        table: {type: string, description: Revert only the rows of this table.}
        dry_run: *boolean
        on_conflict: {type: string, enum: [fail, skip], default: fail}
        max_conflict_count: {type: integer, minimum: 0, description: The number of conflicts above which skip fails too.}
        merge_columns: {type: boolean, description: Revert an update although later commits changed other columns of its row.}
        values_only: {type: boolean, description: Compare only the current rows and read no later commit.}
    RevertConflict:
      type: object
      required: [table, operation, key, reason]
      properties:
        table: *string
        operation: {type: string, enum: [insert, update, delete], description: What the reverted commits did to the row.}
        key: {type: object, description: "As in a diff, but a declared primary key replaces a hidden rowid."}
        reason: {type: string, enum: [changed, rewritten, unverified, deleted, key_reused, constraint, foreign_key]}
        txid: {type: integer, description: The first later commit that wrote the row.}
    RevertCounts:
      type: object
      description: The rows that the revert itself writes.
      required: [inserted, updated, deleted]
      properties: {inserted: *integer, updated: *integer, deleted: *integer}
    UndoOutcome:
      type: object
      required: [undo_txid]
      properties:
        dry_run: *boolean
        undo_txid: {type: integer, description: The last txid before the transaction.}
        txid: {type: integer, description: That of the transaction. Absent if nothing was committed.}
    RevertResult:
      allOf:
        - *tenant_status
        - {$ref: "#/components/schemas/UndoOutcome"}
        - {$ref: "#/components/schemas/RevertCounts"}
        - type: object
          required: [tables, conflict_count, conflicts]
          properties:
            tables:
              type: array
              items: {allOf: [{$ref: "#/components/schemas/RevertCounts"}, {type: object, properties: {name: *string}}]}
            conflict_count: *integer
            conflicts: *conflicts
    RestoreTableRequest:
      allOf:
        - {$ref: "#/components/schemas/Point"}
        - type: object
          required: [table]
          properties:
            table: *string
            new_name: *string
            replace: {type: boolean, description: Drop an existing table of that name.}
            allow_orphans: {type: boolean, description: "Accept rows whose foreign keys would have no parent or may have another one, and broken triggers."}
            dry_run: *boolean
    RestoreTableResult:
      allOf:
        - *tenant_status
        - {$ref: "#/components/schemas/UndoOutcome"}
        - type: object
          required: [table, row_count, indexes, triggers, search_indexes, receipt]
          properties:
            table: *string
            row_count: *integer
            replaced_row_count: *integer
            indexes: {type: array, items: *string}
            triggers: {type: array, items: *string}
            broken_triggers: {type: array, items: *string, description: The triggers that refer to a missing table or column.}
            search_indexes: {type: array, items: *string, description: The virtual tables that were restored or rebuilt with it.}
            orphan_count: *integer
            receipt: *receipt
    DamagedObject:
      type: object
      properties: {key: *string, code: *string, message: *string}
    VerifyResult:
      type: object
      properties:
        ok: *boolean
        damaged: {type: array, items: {$ref: "#/components/schemas/DamagedObject"}}
        generation: *string
        lost: *ranges
        protected: {type: boolean, description: False if the chain could not be repaired.}
    VerifyRequest:
      type: object
      properties:
        from_txid: {type: integer, format: int64, minimum: 0, description: "With to_txid, limits the check to what those txids and the latest one restore from."}
        to_txid: {type: integer, format: int64, minimum: 0}
        manifest: {type: string, format: byte, description: A stored copy of the manifest whose segments hold txids that accept-loss has retired.}
    MoveRequest: {type: object, required: [node], properties: {node: *string}}
    TokenRequest:
      type: object
      required: [access]
      properties:
        access: {type: string, enum: [read_only, read_write, owner]}
        expires_at: *time
        expires_in: {type: string, example: 720h}
    Token:
      type: object
      properties: {token: *string, id: *string, access: {type: string, enum: [read_only, read_write, owner, agent]}, expires_at: *optional_time}
    RevokeRequest:
      type: object
      description: Exactly one field.
      properties: {id: *string, token: *string, all: *boolean}
    RevokeResult: {type: object, properties: {revoked: *string}}
    Node:
      type: object
      properties: {id: *string, url: *string, failure_domain: *string, draining: *boolean}
    NodeList:
      type: object
      properties: {nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}, next_cursor: *string}
    Health:
      type: object
      properties:
        ready: *boolean
        store_available: *boolean
        lacks_replica: {type: boolean, description: "Set while no log replica answers, so that the tenants of the node are down."}
        problems: &strings {type: array, items: *string}
        waiting_tenants: {type: array, items: *string, description: The tenants that are down because a log cannot be recovered or their backups are damaged. Needs the admin token.}
    PurgeRequest:
      type: object
      properties:
        confirm: {type: string, description: "The tenant's name, or the id:ID in the path. A dry run needs none."}
        dry_run: {type: boolean}
        keep_forks: {type: boolean, description: Leave the forks that have their own copy of the data.}
        delete_marks: {type: boolean, description: Erase the marked points too.}
    PurgeResult:
      type: object
      properties:
        name: *string
        id: *string
        dry_run: {type: boolean}
        deleted_at: {type: string, format: date-time}
        purged_at: {type: string, format: date-time, description: When the tenant became unrestorable.}
        checked_at: {type: string, format: date-time, description: The end of this call's search for its data.}
        complete: {type: boolean, description: Neither the store nor a registered node holds its data.}
        forks:
          type: array
          description: The forks that remain.
          items: {type: object, properties: {name: *string, id: *string, deleted: {type: boolean}, dependent: {type: boolean, description: It still reads the tenant's backup.}}}
        marks: {type: array, items: *string, description: The marks that the tenant had before the call.}
        refusal: {type: string, description: "In a dry run, why the purge would fail with conflict."}
        nodes: {type: array, items: *string, description: The nodes that have confirmed their erasure.}
        pending_nodes: {type: array, items: {type: object, properties: {node: *string, reason: *string}}, description: They erase their copies when they return.}
        removed_nodes: {type: array, items: *string}
    RemoveNodeRequest: {type: object, required: [confirm], properties: {confirm: {type: string, description: The node id.}}}
    RemoveNodeResult: {type: object, properties: {node: *string}}
    DrainResult: {type: object, properties: {node: *string, moved_count: *integer}}
    AcceptLossRequest:
      type: object
      properties: {dry_run: *boolean, confirm: {type: string, description: The node id. Required without dry_run.}}
    TenantAtRisk:
      type: object
      properties: {name: *string, id: *hex, backup_txid: *integer}
    AcceptLossResult:
      type: object
      properties:
        node: *string
        dry_run: *boolean
        safe_until: *time
        tenants: {type: array, items: {$ref: "#/components/schemas/TenantAtRisk"}}
        damaged_tenants:
          type: array
          description: Tenants without an owner, because their latest point cannot be restored.
          items: {type: object, properties: {name: *string, id: *hex, message: *string}}
    LagBucket:
      type: object
      description: Counts are not cumulative.
      properties: {max_seconds: {type: number, nullable: true}, tenant_count: *integer}
    FleetNode:
      allOf:
        - {$ref: "#/components/schemas/Node"}
        - type: object
          properties:
            health: {$ref: "#/components/schemas/Health"}
            version: *string
            started_at: *time
            tenant_count: *integer
            replicas: *strings
            log_bytes: *integer
            max_log_bytes: *integer
            disk_free_bytes: *integer
            time: *time
            error: {type: string, description: Set if the node did not answer. Its tenants are then not counted.}
            may_own_tenants: {type: boolean, description: Set for a draining node that did not answer and whose tenants are not known to have left.}
    Fleet:
      type: object
      properties:
        tenant_count: *integer
        unprotected_count: *integer
        size_bytes: *integer
        lag: {type: array, items: {$ref: "#/components/schemas/LagBucket"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/FleetNode"}}
        worst: {type: array, maxItems: 20, items: *tenant_status}
        unprotected: {type: array, maxItems: 100, items: *tenant_status}
        incomplete_count: *integer
        incomplete: {type: array, maxItems: 100, items: *string, description: "Names of tenants with a txid that is lost, or awaits its repair."}
        down_count: *integer
        down: {type: array, maxItems: 100, items: *string, description: Names of the tenants of nodes whose health has lacks_replica.}
        mirrors: {type: array, items: {$ref: "#/components/schemas/FleetMirror"}, description: One for each of the node's mirror_urls.}
    FleetMirror:
      type: object
      properties:
        url: *string
        status: {$ref: "#/components/schemas/MirrorStatus"}
        error: *string
    MirrorStatus:
      type: object
      properties:
        lag_seconds: {type: number}
        tenant_count: *integer
        waiting_count: *integer
        failed_count: *integer
        source_behind_count: *integer
        branch_count: *integer
        damaged_object_count: *integer
        scrub_delay_seconds: {type: number}
        copied_bytes: *integer
        repaired_object_count: *integer
    Operation:
      type: object
      required: [id, kind, state]
      properties:
        id: *string
        kind: {type: string, description: The operationId of the call.}
        tenant: *string
        state: {type: string, enum: [running, succeeded, failed]}
        phase: *string
        completed_bytes: *integer
        total_bytes: *integer
        started_at: *time
        finished_at: *time
        result: {type: object, description: The body of the call's 200 response.}
        error: {$ref: "#/components/schemas/Error"}
