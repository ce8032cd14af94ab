// Usage: node identity-chain.js http://127.0.0.1:7380 COOKIE
import { readArguments } from "./arguments.js";

const [gatewayUrl, cookie = ""] = readArguments();
const MAX_ATTEMPTS = 10;

/**
 * Returns the version and the value, which is null for an absent key, or returns null if a newer
 * version has replaced the requested one. Keys and values are Base64, which keeps any bytes intact.
 * In a URL, fetch would normalize the keys "." and "..".
 *
 * @param {string} table
 * @param {string} base64Key
 * @param {string} query
 */
async function fetchKey(table, base64Key, query) {
  const response = await fetch(`${gatewayUrl}/v1/tables/${table}/batch${query}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ keys: [base64Key], encoding: "base64" }),
  });
  const body = await response.text();
  if (response.status === 410) {
    return null;
  }
  if (!response.ok) {
    throw new Error(`Lookup failed with status ${response.status}: ${body}`);
  }
  /** @type {{ version: number, results: [{ value: string | null }] }} */
  const { version, results } = JSON.parse(body);
  return { version, value: results[0].value };
}

/** Looks up the cookie's person id, and then that person's segments in the same version. */
async function findSegments() {
  for (let attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
    let result = await fetchKey("cookies", Buffer.from(cookie).toString("base64"), "");
    if (result !== null && result.value !== null) {
      result = await fetchKey("segments", result.value, `?version=${result.version}`);
    }
    // Without a result, the dataset has flipped, so the person id is out of date.
    if (result !== null) {
      const segments = result.value === null ? "(absent)" : Buffer.from(result.value, "base64");
      return `version ${result.version}: ${cookie} = ${segments}`;
    }
  }
  throw new Error(`The dataset flipped during each of ${MAX_ATTEMPTS} attempts`);
}

console.log(await findSegments());
