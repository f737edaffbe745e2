// Starts and follows a tenant's asynchronous operation. The tab remembers the last
// one and the last change, so their progress, receipt and undo button survive a reload.
/** @import { Operation, TenantReference } from "./types.js" */
import { ApiError, callApi, getTenantPath, isOutcomeUnknown } from "./api.js";
import { sleep } from "./tasks.js";

/**
 * @typedef {object} OperationRecord
 * @property {number} attemptId distinguishes the replies to this attempt from late ones to an earlier attempt
 * @property {Operation} operation
 * @property {Operation} [previousChange] the result of findLastChange when the attempt began
 */

/**
 * @typedef {object} OperationOptions
 * @property {object} [body]
 * @property {boolean} [isUndeletion]
 * @property {boolean} [isUndo]
 * @property {string} [subject]
 * @property {() => Promise<void>} [checkPrecondition] prevents the request by throwing; it must not abort when the page is left
 */

const changeKinds = ["restore", "revert", "restore-table"];
const dryRunTimeout = 3600_000;
const maxFailedPollCount = 30;
/** @type {Record<string, string>} the causes, by error code, for which no later poll of an operation can succeed */
const finalPollFailures = {
  not_found: "the node that ran the operation has restarted, or another token has started the operation",
  unauthorized: "the session ended after the operation had started",
};
/** A sign-out or another user's sign-in removes every key of sessionStorage with this prefix. */
export const recordKeyPrefix = "operations:";
const missingReply = { state: "failed", error: { code: "outcome_unknown", message: "the page was left before the node replied" } };

/** @type {(tenant: TenantReference) => OperationRecord | null} */
function loadRecord(tenant) {
  return JSON.parse(sessionStorage.getItem(recordKeyPrefix + tenant.id) ?? "null");
}

/**
 * Stores nothing if a sign-out or a later attempt has replaced the record of attemptId.
 * @type {(tenant: TenantReference, attemptId: number | undefined, changes: Partial<Operation>) => void}
 */
function updateOperation(tenant, attemptId, changes) {
  const record = loadRecord(tenant);
  if (!record || record.attemptId !== attemptId) return;
  sessionStorage.setItem(recordKeyPrefix + tenant.id, JSON.stringify({ ...record, operation: { ...record.operation, ...changes } }));
}

export function clearOperations() {
  Object.keys(sessionStorage).filter((key) => key.startsWith(recordKeyPrefix)).forEach((key) => sessionStorage.removeItem(key));
}

/** @param {TenantReference} tenant */
export function loadLastOperation(tenant) {
  return loadRecord(tenant)?.operation;
}

/**
 * Reports whether operation writes to the live database.
 * @param {Operation | undefined} operation
 */
export function isChange(operation) {
  return changeKinds.includes(operation?.kind ?? "");
}

/**
 * Returns the tab's last change that succeeded, unless a later one may have taken effect.
 * @type {(tenant: TenantReference) => Operation | undefined}
 */
export function findLastChange(tenant) {
  const record = loadRecord(tenant);
  if (!record || !isChange(record.operation)) return record?.previousChange;
  const { state, error } = record.operation;
  if (state === "succeeded") return record.operation;
  return error && !isOutcomeUnknown(new ApiError(error)) ? record.previousChange : undefined;
}

/**
 * Records the attempt before it sends the request, because the page may be reloaded before the reply.
 * @type {(tenant: TenantReference, kind: Operation["kind"], options: OperationOptions) => Promise<Operation>}
 */
export async function startOperation(tenant, kind, { body, checkPrecondition, ...details }) {
  const attemptId = Math.random();
  const record = { attemptId, operation: { ...missingReply, kind, ...details }, previousChange: findLastChange(tenant) };
  sessionStorage.setItem(recordKeyPrefix + tenant.id, JSON.stringify(record));
  try {
    await checkPrecondition?.().catch((error) => {
      throw new ApiError({ code: "conflict", message: `it was not started: ${error.message}` });
    });
    if (loadRecord(tenant)?.attemptId !== attemptId) throw new Error("it was not started: a sign-out or a later action has replaced it");
    // The browser may send a POST twice. The id lets the node recognize that, and final-refusal keeps a delayed copy from running after a refusal.
    const prefer = `respond-async, attempt=${crypto.getRandomValues(new Uint32Array(4)).join("-")}, final-refusal`;
    const query = { expected_id: tenant.id, ...(kind === "restore" && !details.isUndeletion && { keep_deleted: "true" }) };
    const started = { ...(await callApi(`${getTenantPath(tenant.address)}/${kind}`, { method: "POST", query, body, prefer })), kind, ...details };
    updateOperation(tenant, attemptId, { error: undefined, ...started });
    return started;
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
      // The console's kind is the last part of the call's path, which the node may spell differently.
      const polled = await callApi(`v1/operations/${encodeURIComponent(operation.id)}`, { query: { wait: "500ms" }, signal });
      operation = { ...operation, ...polled, kind: operation.kind };
      updateOperation(tenant, attemptId, operation);
      failedPollCount = 0;
    } catch (error) {
      signal.throwIfAborted();
      const cause = error instanceof ApiError && finalPollFailures[error.code];
      if (cause || ++failedPollCount === maxFailedPollCount) {
        throw new ApiError({ code: "outcome_unknown", message: cause || "the node that ran the operation does not answer" });
      }
      await sleep(1000);
    }
  }
  if (operation.error) throw new ApiError(operation.error);
  return operation;
}

/**
 * Returns the result that the call would have. It is synchronous, so that the node stops its work when signal aborts.
 * @type {(tenant: TenantReference, kind: Operation["kind"], body: object, signal: AbortSignal) => Promise<any>}
 */
export function runDryRun(tenant, kind, body, signal) {
  return callApi(`${getTenantPath(tenant.address)}/${kind}`,
    { method: "POST", query: { expected_id: tenant.id }, body: { ...body, dry_run: true }, timeout: dryRunTimeout, signal });
}
