// Usage: node redis.js redis://127.0.0.1:7381 TABLE KEY
import { createClient } from "redis";
import { readArguments } from "./arguments.js";

const [url, table, key] = readArguments();
const client = await createClient({ url }).connect();
try {
  console.log(`${key} = ${(await client.get(`${table}:${key}`)) ?? "(absent)"}`);

  // VGET also returns the version. Its optional last argument is the lowest acceptable version.
  /** @type {[number, string | null]} */
  const [version, value] = await client.sendCommand(["VGET", `${table}:${key}`, "0"]);
  console.log(`version ${version}: ${key} = ${value ?? "(absent)"}`);
} finally {
  await client.close();
}
