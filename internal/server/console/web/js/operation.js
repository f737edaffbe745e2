// Starts and follows a tenant's asynchronous operation. The tab remembers the
// last one, so its progress, receipt and undo button survive a reload.
/** @import { Operation } from "./types.js" */
import { ApiError, callApi, getTenantPath, hasErrorCode } from "./api.js";
import { sleep } from "./tasks.js";

const maxFailedPollCount = 30;

/** @type {(tenantId: string, operation: Operation) => Operation} */
function saveOperation(tenantId, operation) {
  const saved = { ...operation, tenantId };
  sessionStorage.setItem(`operation:${tenantId}`, JSON.stringify(saved));
  return saved;
}

/** @type {(tenantId: string) => Operation | null} */
export function loadLastOperation(tenantId) {
  return JSON.parse(sessionStorage.getItem(`operation:${tenantId}`) ?? "null");
}

/** @type {(name: string, tenantId: string, kind: Operation["kind"], body?: object) => Promise<Operation>} */
export async function startOperation(name, tenantId, kind, body) {
  const query = kind === "verify" ? undefined : { expected_id: tenantId };
  return saveOperation(tenantId, await callApi(`${getTenantPath(name)}/${kind}`, { method: "POST", query, body }));
}

/** @type {(operation: Operation, signal: AbortSignal, onProgress: (operation: Operation) => void) => Promise<Operation>} */
export async function waitForOperation(operation, signal, onProgress) {
  for (let failedPollCount = 0; operation.state === "running";) {
    onProgress(operation);
    try {
      operation = saveOperation(operation.tenantId,
        await callApi(`v1/operations/${encodeURIComponent(operation.id)}`, { query: { wait: "500ms" }, signal }));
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
