// The key with which a browser signs itself in again after its peer has restarted. Scripts can use it but not read it,
// and a code that it makes is good for one run. A browser has such keys only for pages on loopback or HTTPS.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { commit, openDatabase, resultOf } from "../database";

const TABLE = "keys";
const ROW = "sign-in";

const open = () => openDatabase("driftline-keys", TABLE);

/** `peer` says whose key it is, since another tab may replace it with another peer's at any moment. */
export async function keepKey(lastingToken: string, peer: string): Promise<void> {
  const bytes = blake3(utf8ToBytes(lastingToken), { context: utf8ToBytes("Driftline 2027 key for a browser") });
  const secret = await crypto.subtle.importKey("raw", bytes, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const transaction = (await open()).transaction(TABLE, "readwrite");
  transaction.objectStore(TABLE).put({ key: ROW, secret, peer });
  await commit(transaction);
}

/** Undefined if this browser has no key. One that an earlier version has kept names no `peer`. */
export async function codeFor(run: string): Promise<{ code: string; peer?: string } | undefined> {
  const table = (await open()).transaction(TABLE).objectStore(TABLE);
  const row = await resultOf<{ secret: CryptoKey; peer?: string } | undefined>(table.get(ROW));
  if (!row) return undefined;
  const signature = await crypto.subtle.sign("HMAC", row.secret, utf8ToBytes(run));
  return { code: bytesToHex(new Uint8Array(signature)), peer: row.peer };
}

export async function dropKey(): Promise<void> {
  const transaction = (await open()).transaction(TABLE, "readwrite");
  transaction.objectStore(TABLE).delete(ROW);
  await commit(transaction);
}
