// Usage: node http.js http://127.0.0.1:7380 TABLE KEY
import { readArguments } from "./arguments.js";

const [gatewayUrl, table, key] = readArguments();

// The batch endpoint takes any key. In a URL, fetch would normalize the keys "." and "..".
const response = await fetch(`${gatewayUrl}/v1/tables/${table}/batch`, {
  method: "POST",
  headers: { "Content-Type": "application/json" },
  body: JSON.stringify({ keys: [key] }),
});
if (!response.ok) {
  throw new Error(`Lookup failed with status ${response.status}: ${await response.text()}`);
}
/** @type {{ version: number, results: { value: string | null, encoding?: string }[] }} */
const { version, results } = await response.json();
for (const result of results) {
  // A value that is not valid UTF-8 arrives in Base64.
  const prefix = result.encoding === "base64" ? "(base64) " : "";
  console.log(`version ${version}: ${key} = ${prefix}${result.value ?? "(absent)"}`);
}
