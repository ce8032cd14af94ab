// Usage: node identity-chain.js http://127.0.0.1:7380 COOKIE
const [gatewayUrl, cookie = ""] = process.argv.slice(2);
const MAX_ATTEMPTS = 10;

/**
 * @param {string} table
 * @param {string} key
 * @param {string} query
 */
function fetchKey(table, key, query) {
  return fetch(`${gatewayUrl}/v1/tables/${table}/keys/${encodeURIComponent(key)}${query}`);
}

/** Looks up the cookie's person id, and then that person's segments in the same version. */
async function findSegments() {
  for (let attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
    let response = await fetchKey("cookies", cookie, "");
    const version = response.headers.get("Flipstore-Version");
    if (response.ok) {
      response = await fetchKey("segments", await response.text(), `?version=${version}`);
    }
    const body = await response.text();
    if (response.ok || response.status === 404) {
      return `version ${version}: ${cookie} = ${response.ok ? body : "(absent)"}`;
    }
    // 410 means that the dataset flipped, so the person id is out of date.
    if (response.status !== 410) {
      throw new Error(`Lookup failed with status ${response.status}: ${body}`);
    }
  }
  throw new Error(`The dataset flipped during each of ${MAX_ATTEMPTS} attempts`);
}

console.log(await findSegments());
