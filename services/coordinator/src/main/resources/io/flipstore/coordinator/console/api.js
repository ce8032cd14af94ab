const REQUEST_TIMEOUT_MILLIS = 10_000;
const TOKEN_STORAGE_KEY = "flipstore-token";

/** A response of the coordinator with an error status. */
export class ResponseError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY);
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
}

/** @param {string} path */
export async function fetchDocument(path) {
  const token = getToken();
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ResponseError(response.status, body.message);
  }
  return body;
}
