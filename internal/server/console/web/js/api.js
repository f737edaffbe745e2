// Requests to the node. The session is an HttpOnly cookie, so no script holds a secret.
/** @import { Failure, Receipt } from "./types.js" */

export class ApiError extends Error {
  /** @param {Failure} failure */
  constructor(failure) {
    super(failure.message);
    this.code = failure.code;
  }
}

const requestTimeout = 30_000;
let clockOffset = 0;

/** Returns the node's time in Unix milliseconds. It is up to one second behind. */
export function getServerTime() {
  return Date.now() + clockOffset;
}

/** @type {(error: unknown, ...codes: string[]) => boolean} */
export function hasErrorCode(error, ...codes) {
  return error instanceof ApiError && codes.includes(error.code);
}

/**
 * Dispatches "sessionend" on window if the session has expired.
 * @param {string} path relative to /console/api/
 * @param {{method?: string, query?: Record<string, string>, body?: object, signal?: AbortSignal}} options
 * @returns {Promise<any>} the response body
 */
export async function callApi(path, { method, query, body, signal } = {}) {
  let response, result;
  try {
    response = await fetch(`api/${path}${query ? `?${new URLSearchParams(query)}` : ""}`, {
      method,
      body: JSON.stringify(body),
      headers: method === "POST" ? { "Content-Type": "application/json", Prefer: "respond-async" } : {},
      signal: AbortSignal.any([AbortSignal.timeout(requestTimeout), ...(signal ? [signal] : [])]),
    });
    result = await response.json();
  } catch {
    signal?.throwIfAborted();
    const message = response ? `the response, with HTTP status ${response.status}, is not valid JSON` : "the node did not answer";
    throw new ApiError({ code: "outcome_unknown", message });
  }
  signal?.throwIfAborted();
  clockOffset = Date.parse(response.headers.get("Date") ?? "") - Date.now() || 0;
  if (response.status === 401) dispatchEvent(new Event("sessionend"));
  if (!response.ok) throw new ApiError(result);
  return result;
}

/** @param {string} name */
export function getTenantPath(name) {
  return `v1/tenants/${encodeURIComponent(name)}`;
}

/** @type {(name: string, point: Record<string, string>, signal: AbortSignal) => Promise<Receipt>} */
export function resolvePoint(name, point, signal) {
  return callApi(`${getTenantPath(name)}/point`, { query: point, signal });
}
