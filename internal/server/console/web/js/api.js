// Requests to the node. The session is an HttpOnly cookie, so no script holds a secret.
/** @import { Failure, Mark, Receipt, TenantReference, TenantStatus } from "./types.js" */

export class ApiError extends Error {
  /** @param {Failure} failure */
  constructor(failure) {
    super(failure.message);
    this.code = failure.code;
  }
}

const requestTimeout = 30_000;
let clockOffset = 0;
let session = { id: "", hasEnded: true };

/** @param {string} id of the session in which later requests must run; the node refuses them in any other */
export function bindSession(id) {
  session = { id, hasEnded: false };
}

/** Dispatches "sessionend" on window, once for each session. */
function endSession() {
  if (session.hasEnded) return;
  session.hasEnded = true;
  dispatchEvent(new Event("sessionend"));
}

/** Returns the node's time in Unix milliseconds. It is up to one second behind. */
export function getServerTime() {
  return Date.now() + clockOffset;
}

/** @type {(error: unknown, ...codes: string[]) => boolean} */
export function hasErrorCode(error, ...codes) {
  return error instanceof ApiError && codes.includes(error.code);
}

/**
 * Reports whether a call that changes something and has failed with error may have taken effect.
 * @param {unknown} error
 */
export function isOutcomeUnknown(error) {
  return hasErrorCode(error, "outcome_unknown", "internal");
}

/**
 * @typedef {object} RequestOptions
 * @property {string} [method]
 * @property {Record<string, string>} [query]
 * @property {object} [body]
 * @property {string} [prefer] the Prefer header of a POST
 * @property {boolean} [isUnbound] lets the request run in any session
 * @property {number} [timeout] in milliseconds
 * @property {AbortSignal} [signal]
 */

/**
 * Tags the values of a row that a JavaScript number would change: an integer beyond 2^53, and a real such as 1.0.
 * @type {(key: string, value: unknown, context?: {source: string}) => unknown}
 */
function tagInexactNumber(_, value, context) {
  if (!Number.isInteger(value)) return value;
  const source = context?.source ?? `${Number.isSafeInteger(value) ? "" : "about "}${value}`;
  return Number.isSafeInteger(value) && source === `${value}` ? value : { type: /[.e]/i.test(source) ? "float" : "integer", value: source };
}

/**
 * Dispatches "sessionend" on window if the session has expired or was replaced.
 * @param {string} path relative to /console/api/
 * @param {RequestOptions} options
 * @returns {Promise<any>} the response body
 */
export async function callApi(path, { method, query, body, prefer, isUnbound, timeout = requestTimeout, signal } = {}) {
  const requestSession = isUnbound ? undefined : session;
  let response, result;
  try {
    response = await fetch(`api/${path}${query ? `?${new URLSearchParams(query)}` : ""}`, {
      method,
      body: JSON.stringify(body),
      headers: {
        ...(requestSession && { "Bilberry-Session-Id": requestSession.id }),
        ...(method === "POST" && { "Content-Type": "application/json" }), ...(prefer && { Prefer: prefer }),
      },
      signal: AbortSignal.any([AbortSignal.timeout(timeout), ...(signal ? [signal] : [])]),
    });
    result = JSON.parse(await response.text(), tagInexactNumber);
  } catch {
    signal?.throwIfAborted();
    const message = response ? `the response, with HTTP status ${response.status}, is not valid JSON` : "the node did not answer";
    throw new ApiError({ code: "outcome_unknown", message });
  }
  signal?.throwIfAborted();
  clockOffset = Date.parse(response.headers.get("Date") ?? "") - Date.now() || 0;
  if (response.status === 401 && requestSession === session) endSession();
  if (!response.ok && typeof result?.code !== "string") {
    throw new ApiError({ code: "outcome_unknown", message: `the response, with HTTP status ${response.status}, is not from a node` });
  }
  if (!response.ok) throw new ApiError(result);
  return result;
}

/** @param {string} address a name or id:ID */
export function getTenantPath(address) {
  return `v1/tenants/${encodeURIComponent(address)}`;
}

/** @type {(address: string, signal?: AbortSignal) => Promise<TenantStatus>} */
export async function loadStatus(address, signal) {
  return { ...(await callApi(getTenantPath(address), { query: { include_deleted: "true" }, signal })), address };
}

/**
 * Fails with conflict if the name now belongs to another tenant.
 * @type {(tenant: TenantReference, signal?: AbortSignal) => Promise<TenantStatus>}
 */
export async function reloadStatus(tenant, signal) {
  const status = await loadStatus(tenant.address, signal);
  if (status.id !== tenant.id) throw new ApiError({ code: "conflict", message: `the name “${tenant.name}” now belongs to another tenant` });
  return status;
}

/** @type {(tenant: TenantReference, resource: string, query: Record<string, string>, signal: AbortSignal) => Promise<any>} */
export function readTenantResource(tenant, resource, query, signal) {
  return callApi(`${getTenantPath(tenant.address)}/${resource}`, { query: { ...query, expected_id: tenant.id }, signal });
}

/** @type {(tenant: TenantReference, point: Record<string, string>, signal: AbortSignal) => Promise<Receipt>} */
export function resolvePoint(tenant, point, signal) {
  return readTenantResource(tenant, "point", point, signal);
}

/** @type {(tenant: TenantReference, body: object) => Promise<Mark>} */
export function createMark(tenant, body) {
  return callApi(`${getTenantPath(tenant.address)}/marks`, { method: "POST", query: { expected_id: tenant.id }, body });
}

/** @type {(tenant: TenantReference, name: string) => Promise<Mark>} */
export function deleteMark(tenant, name) {
  return callApi(`${getTenantPath(tenant.address)}/marks/${encodeURIComponent(name)}`, { method: "DELETE", query: { expected_id: tenant.id } });
}
