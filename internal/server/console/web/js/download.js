// Starts a download in a hidden frame, so that the browser streams it to disk.
/** @import { TenantReference } from "./types.js" */
import { ApiError, getTenantPath } from "./api.js";
import { createElement } from "./dom.js";
import { sleep } from "./tasks.js";

const pollPeriod = 200;
const frameRemovalDelay = 60_000;

/** @param {HTMLIFrameElement} frame has loaded a document, which a successful download never does */
function readError(frame) {
  try {
    return new ApiError(JSON.parse(frame.contentDocument?.querySelector("pre")?.textContent ?? ""));
  } catch {
    return new Error("the node did not answer");
  }
}

/**
 * Resolves once the node has restored and verified the file and begins to send it.
 * @type {(tenant: TenantReference, txid: number) => Promise<void>}
 */
export function startDownload(tenant, txid) {
  return loadInFrame(`api/${getTenantPath(tenant.address)}/download?${new URLSearchParams({ txid: String(txid), expected_id: tenant.id })}`);
}

/** @param {string} url has a query string */
async function loadInFrame(url) {
  const requestId = crypto.getRandomValues(new Uint32Array(2)).join("");
  const cookieName = `bilberry_download_${requestId}`;
  const frame = createElement("iframe", { hidden: "", src: `${url}&request_id=${requestId}` });
  /** @type {Error | undefined} */
  let error;
  frame.addEventListener("load", () => (error = readError(frame)));
  document.body.append(frame);
  try {
    while (!document.cookie.includes(`${cookieName}=200`)) {
      if (error) throw error;
      await sleep(pollPeriod);
    }
  } finally {
    document.cookie = `${cookieName}=; path=/console/; max-age=0`;
    setTimeout(() => frame.remove(), frameRemovalDelay);
  }
}
