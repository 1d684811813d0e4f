// While the peer is stopped, anyone on the machine can take its port, hear what the page sends, and serve a page that
// reads the storage. So the browser sends and stores only a token that ends with the peer's run. The lasting token stays
// in the memory of the tab that signed in, which derives the next run's from it. Other tabs use the browser's key.
//
// A person's device stores its own token as it is. That has no operator's rights, and can be revoked by itself.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { browserStore, Shelf } from "../storage";
import { codeFor, dropKey, keepKey } from "./browser-key";

interface Pass {
  token: string;
  /** The same for every run of one peer, and another for each person's device. */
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
  await keepKey(token, offered.peer).catch(() => {});
  lastingToken = token;
  return adopt(offered);
}

/** After the peer has refused the current one. False if neither this tab nor another has a better one. */
export async function renewToken(): Promise<boolean> {
  if (lastingToken !== undefined && (await signInWith(lastingToken))) return true;
  const stored = shelf().get("pass");
  if (stored === undefined) return false;
  if (await isGood(stored)) return adopt(stored);
  const signed = await codeFor(await runName()).catch(() => undefined);
  const token = signed && (await trade(signed.code)).token;
  return !!token && adopt({ token, peer: signed?.peer ?? stored.peer });
}

/** What a sign-in code buys, or in `detail` why the peer does not take it. */
export async function trade(code: string): Promise<{ token?: string; person?: string; detail?: string }> {
  const [headers, body] = [{ "Content-Type": "application/json" }, JSON.stringify({ code, device: deviceName() })];
  return (await fetch("v1/sign-in", { method: "POST", headers, body })).json();
}

/** The browser is the person's from now on, so it gives up any way back to the owner's rights. */
export async function signInAsPerson(token: string): Promise<void> {
  lastingToken = undefined;
  await dropKey().catch(() => {});
  adopt({ token, peer: bytesToHex(blake3(utf8ToBytes(token))) });
}

export function forgetPass(): void {
  shelf().remove("pass");
}

/** An iPad calls itself a Macintosh. */
function deviceName(): string {
  const system = /iPhone|iPad|Android|Windows|Macintosh|Linux(?!; Android)/.exec(navigator.userAgent)?.[0] ?? "device";
  return system === "Macintosh" && navigator.maxTouchPoints > 1 ? "iPad" : system;
}

async function runName(): Promise<string> {
  const { headers } = await fetch("./", { method: "HEAD", cache: "no-store" });
  return headers.get("Driftline-Run") ?? "";
}

async function isGood({ token }: Pass): Promise<boolean> {
  // There is nothing at this path, which only a client with a good token is told.
  const { status } = await fetch("v1", { method: "HEAD", headers: { Authorization: `Bearer ${token}` } });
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
