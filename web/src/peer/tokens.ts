// While the peer is stopped, anyone on the machine can take its port, hear what the page sends, and serve a page that
// reads the storage. So the browser sends and stores only a token that ends with the peer's run. The lasting token stays
// in the memory of the tab that signed in, which derives the next run's from it, for itself and the other tabs.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { browserStore, Shelf } from "../storage";

interface Pass {
  token: string;
  /** The same for every run of one peer. */
  peer: string;
}

const shelf = () => new Shelf<Pass>(browserStore(), "driftline.");
let lastingToken: string | undefined;
let pass: Pass | undefined;
let isLeaving = false;

export function currentToken(): string | null {
  return (pass ??= shelf().get("pass"))?.token ?? null;
}

/** Any link can offer a token, so one that the peer does not take changes nothing. */
export async function signInWith(token: string): Promise<boolean> {
  const { headers } = await fetch("/", { method: "HEAD", cache: "no-store" });
  const key = blake3(utf8ToBytes(token), { context: utf8ToBytes("Driftline 2027 token for one run") });
  const derive = (name: string) => bytesToHex(blake3(utf8ToBytes(name), { key }));
  const isTaken = await adopt({ token: derive(headers.get("Driftline-Run") ?? ""), peer: derive("peer") });
  if (isTaken) lastingToken = token;
  return isTaken;
}

/** After the peer has refused the current one. False if neither this tab nor another has a better one. */
export async function renewToken(): Promise<boolean> {
  if (lastingToken !== undefined && (await signInWith(lastingToken))) return true;
  const stored = shelf().get("pass");
  return stored !== undefined && adopt(stored);
}

async function adopt(offered: Pass): Promise<boolean> {
  // There is nothing at this path, which only a client with a good token is told.
  const { status } = await fetch("/v1", { method: "HEAD", headers: { Authorization: `Bearer ${offered.token}` } });
  if (status !== 404) return false;
  shelf().put("pass", offered);
  if (pass && pass.peer !== offered.peer) {
    // Another peer has the address. What was typed for the last one must be listed, and not sent to this one.
    if (!isLeaving) location.reload();
    isLeaving = true;
    return false;
  }
  pass = offered;
  return true;
}
