// While the peer is stopped, anyone on the machine can take its port, hear what the page sends, and serve a page that
// reads the storage. So the browser sends and stores only a token that ends with the peer's run. The lasting token stays
// in the memory of the tab that signed in, which derives the next run's from it. Other tabs use the browser's key.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { browserStore, Shelf } from "../storage";
import { codeFor, keepKey } from "./browser-key";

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
  const key = blake3(utf8ToBytes(token), { context: utf8ToBytes("Driftline 2027 token for one run") });
  const derive = (name: string) => bytesToHex(blake3(utf8ToBytes(name), { key }));
  const offered = { token: derive(await runName()), peer: derive("peer") };
  if (!(await isGood(offered))) return false;
  await keepKey(token).catch(() => {});
  lastingToken = token;
  return adopt(offered);
}

/** After the peer has refused the current one. False if neither this tab nor another has a better one. */
export async function renewToken(): Promise<boolean> {
  if (lastingToken !== undefined && (await signInWith(lastingToken))) return true;
  const stored = shelf().get("pass");
  if (stored === undefined) return false;
  if (await isGood(stored)) return adopt(stored);
  const code = await codeFor(await runName()).catch(() => undefined);
  const token = code && (await trade(code));
  return !!token && adopt({ ...stored, token });
}

/** The token that a sign-in code buys, if the peer takes it. */
export async function trade(code: string): Promise<string | undefined> {
  const headers = { "Content-Type": "application/json" };
  const response = await fetch("/v1/sign-in", { method: "POST", headers, body: JSON.stringify({ code }) });
  return (await response.json()).token;
}

async function runName(): Promise<string> {
  const { headers } = await fetch("/", { method: "HEAD", cache: "no-store" });
  return headers.get("Driftline-Run") ?? "";
}

async function isGood({ token }: Pass): Promise<boolean> {
  // There is nothing at this path, which only a client with a good token is told.
  const { status } = await fetch("/v1", { method: "HEAD", headers: { Authorization: `Bearer ${token}` } });
  return status === 404;
}

function adopt(offered: Pass): boolean {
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
