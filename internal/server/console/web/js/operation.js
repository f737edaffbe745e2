// Starts and follows a tenant's asynchronous operation. The tab remembers the last
// one and the last restore, so their progress, receipt and undo button survive a reload.
/** @import { Operation, TenantReference } from "./types.js" */
import { ApiError, callApi, getTenantPath, hasErrorCode } from "./api.js";
import { sleep } from "./tasks.js";

/**
 * @typedef {object} OperationRecord
 * @property {number} attemptId distinguishes the replies to this attempt from late ones to an earlier attempt
 * @property {Operation} operation
 * @property {Operation} [previousRestore] the result of findLastRestore when the attempt began
 */

/**
 * @typedef {object} OperationOptions
 * @property {object} [body]
 * @property {boolean} [isUndeletion]
 * @property {() => Promise<void>} [checkPrecondition] prevents the request by throwing; it must not abort when the page is left
 */

const maxFailedPollCount = 30;
const keyPrefix = "operations:";
const missingReply = { state: "failed", error: { code: "outcome_unknown", message: "the page was left before the node replied" } };

/** @type {(tenant: TenantReference) => OperationRecord | null} */
function loadRecord(tenant) {
  return JSON.parse(sessionStorage.getItem(keyPrefix + tenant.id) ?? "null");
}

/**
 * Stores nothing if a sign-out or a later attempt has replaced the record of attemptId.
 * @type {(tenant: TenantReference, attemptId: number | undefined, changes: Partial<Operation>) => void}
 */
function updateOperation(tenant, attemptId, changes) {
  const record = loadRecord(tenant);
  if (!record || record.attemptId !== attemptId) return;
  sessionStorage.setItem(keyPrefix + tenant.id, JSON.stringify({ ...record, operation: { ...record.operation, ...changes } }));
}

export function clearOperations() {
  Object.keys(sessionStorage).filter((key) => key.startsWith(keyPrefix)).forEach((key) => sessionStorage.removeItem(key));
}

/** @param {TenantReference} tenant */
export function loadLastOperation(tenant) {
  return loadRecord(tenant)?.operation;
}

/**
 * Returns the tab's last restore that succeeded, unless a later one may have taken effect.
 * @type {(tenant: TenantReference) => Operation | undefined}
 */
export function findLastRestore(tenant) {
  const record = loadRecord(tenant);
  if (record?.operation.kind !== "restore") return record?.previousRestore;
  const { state, error } = record.operation;
  if (state === "succeeded") return record.operation;
  return error && !["outcome_unknown", "internal"].includes(error.code) ? record.previousRestore : undefined;
}

/**
 * Records the attempt before it sends the request, because the page may be reloaded before the reply.
 * @type {(tenant: TenantReference, kind: Operation["kind"], options: OperationOptions) => Promise<Operation>}
 */
export async function startOperation(tenant, kind, { body, isUndeletion, checkPrecondition }) {
  const attemptId = Math.random();
  const record = { attemptId, operation: { ...missingReply, kind, isUndeletion }, previousRestore: findLastRestore(tenant) };
  sessionStorage.setItem(keyPrefix + tenant.id, JSON.stringify(record));
  try {
    await checkPrecondition?.().catch((error) => {
      throw new ApiError({ code: "conflict", message: `it was not started: ${error.message}` });
    });
    if (loadRecord(tenant)?.attemptId !== attemptId) throw new Error("it was not started: a sign-out or a later action has replaced it");
    const query = { expected_id: tenant.id, ...(kind === "restore" && !isUndeletion && { keep_deleted: "true" }) };
    const started = await callApi(`${getTenantPath(tenant.address)}/${kind}`, { method: "POST", query, body });
    updateOperation(tenant, attemptId, { error: undefined, ...started });
    return { ...started, isUndeletion };
  } catch (error) {
    if (error instanceof ApiError) updateOperation(tenant, attemptId, { error: { code: error.code, message: error.message } });
    throw error;
  }
}

/** @type {(tenant: TenantReference, operation: Operation, signal: AbortSignal, onProgress: (operation: Operation) => void) => Promise<Operation>} */
export async function waitForOperation(tenant, operation, signal, onProgress) {
  signal.throwIfAborted();
  const attemptId = loadRecord(tenant)?.attemptId;
  for (let failedPollCount = 0; operation.state === "running";) {
    onProgress(operation);
    try {
      operation = { ...operation, ...(await callApi(`v1/operations/${encodeURIComponent(operation.id)}`, { query: { wait: "500ms" }, signal })) };
      updateOperation(tenant, attemptId, operation);
      failedPollCount = 0;
    } catch (error) {
      signal.throwIfAborted();
      if (hasErrorCode(error, "not_found") || ++failedPollCount === maxFailedPollCount) {
        throw new ApiError({ code: "outcome_unknown", message: "the node that ran the operation has restarted or does not answer" });
      }
      await sleep(1000);
    }
  }
  if (operation.error) throw new ApiError(operation.error);
  return operation;
}
