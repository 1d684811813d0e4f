// Requests to the peer that served the page, and signing in to it.

import { signal } from "@preact/signals";
import { noteAnswer, watchSocket } from "./proxy";
import { currentToken, renewToken, signInAsPerson, signInWith, trade } from "./tokens";

export { freshId } from "../fresh-id";

/** The peer answered, and said no. Any other error means that it did not answer. */
export class Problem extends Error {
  constructor(
    readonly code: string,
    detail: string,
    /** The text that stands where a deletion would be put back. */
    readonly instead?: string,
  ) {
    super(detail);
  }
}

const NOT_HELD =
  "This laptop does not hold that folder. Documents in no folder count as one. Use “Choose folders”, under the list of documents.";

export function explain(error: unknown): string {
  if (error instanceof Problem && error.code === "not-held") return NOT_HELD;
  return error instanceof Problem ? error.message : "Driftline is not answering on this laptop.";
}

export interface Address {
  url: string;
  token: string | null;
}

export async function ask<T>(method: string, path: string, body?: unknown): Promise<T> {
  return (await request(method, path, body)).json();
}

/** A `Blob` is sent as it is, and any other body as JSON. */
export async function request(method: string, path: string, body?: unknown, signal?: AbortSignal): Promise<Response> {
  const attempt = () => requestAt({ url: ".", token: currentToken() }, method, path, body, signal);
  try {
    return await attempt();
  } catch (error) {
    if (error instanceof Problem && error.code === "unauthorized" && (await renewToken())) return attempt();
    throw error;
  }
}

export async function askAt<T>(address: Address, method: string, path: string, body?: unknown): Promise<T> {
  return (await requestAt(address, method, path, body)).json();
}

async function requestAt({ url, token }: Address, ...[method, path, body, signal]: Parameters<typeof request>) {
  const isBytes = body instanceof Blob;
  const response = await fetch(`${url}/v1${path}`, {
    method,
    headers: { Authorization: `Bearer ${token}`, "Content-Type": `application/${isBytes ? "octet-stream" : "json"}` },
    body: isBytes ? body : JSON.stringify(body),
    signal,
  });
  const refusal = noteAnswer(response);
  if (refusal) throw new Problem("proxy", refusal);
  if (response.ok) return response;
  const { code, detail, instead } = await response.json();
  throw new Problem(code, detail, instead);
}

export function docPath(name: string): string {
  return `/docs/${encodeURIComponent(name)}`;
}

/** With a slash at its end. A proxy may serve the page under any path. */
export const pageAddress = () => new URL(".", location.href).href;

export const isOnTheLaptop = () => /^(localhost|127\.[\d.]+|\[::1\])$/.test(location.hostname);

export function openSocket(): WebSocket {
  const url = `${pageAddress().replace(/^http/, "ws")}v1/live`;
  return watchSocket(new WebSocket(url, ["driftline", `bearer.${currentToken()}`]));
}

/** Takes `#code=…` or `#token=…` out of the address bar. `&to=…` says where to go next. */
export async function signIn(): Promise<void> {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const code = fragment.get("code");
  if (location.hash.startsWith("#/") || (code === null && !fragment.has("token"))) return;
  history.replaceState(null, "", `#${fragment.get("to") ?? "/"}`);
  const token = fragment.get("token");
  if (code !== null) await signInByCode(code).catch((error) => (linkFailure.value = explain(error)));
  else if (token !== null) await signInWith(token).catch(() => {});
}

/** Why the link by which the user came has not signed them in. */
export const linkFailure = signal<string>();

/** With a link's code, or a person's digits. */
export async function signInByCode(code: string): Promise<void> {
  const { token, person, detail } = await trade(code);
  if (token === undefined) throw new Problem("unauthorized", detail ?? "");
  await (person === undefined ? signInWith(token) : signInAsPerson(token));
  linkFailure.value = undefined;
}
