// A proxy in front of the peer can break the page in ways that look like silence. This says which way it is.

import { computed, signal } from "@preact/signals";

/** A socket also fails for a moment when the peer restarts, until the page has its new token. */
const SOCKETS_FAIL_MS = 4000;

const found = signal<string>();
const refusal = signal<string>();
const areSocketsCut = signal(false);
let failingSince: number | undefined;

/** The page has come from the peer's own port for the site, with the certificate that the peer has made. */
const isDirect = signal(false);

const whySocketsAreCut = () =>
  isDirect.value
    ? `This browser opens no document until it trusts the laptop’s certificate. Install ${location.origin}/driftline.crt. On an iPhone or iPad, then turn it on under Settings, General, About, Certificate Trust Settings.`
    : "The proxy does not pass WebSockets, so no document can be opened. It must pass the Upgrade and Connection headers.";

export const proxyTrouble = computed(
  () => found.value ?? refusal.value ?? (areSocketsCut.value ? whySocketsAreCut() : undefined),
);

/** A browser names the page's origin in this request, and the peer answers with the path that it was asked for. */
export async function probeProxy(): Promise<void> {
  const answer = await fetch("v1/a%2Fb", { method: "OPTIONS" });
  const path = answer.headers.get("Driftline-Path");
  isDirect.value = answer.headers.has("Driftline-Direct");
  if (answer.status === 403) found.value = (await answer.json()).detail;
  else if (path !== null && path.toLowerCase() !== "/v1/a%2fb")
    found.value =
      "The proxy changes %2F in a path, which breaks all that is in folders. It must pass paths as they are.";
}

/** Why the proxy has itself refused the request that got this answer, if it has. */
export function noteAnswer({ status, headers }: Response): string | undefined {
  const isRefused = status >= 400 && status < 500 && !headers.has("Driftline-Run") && !isProblem(headers);
  if (isRefused && status === 413)
    return "The proxy refuses a request of this size. It must allow 32 MiB for text, and 2 GiB for attachments.";
  const advice = status === 401 ? " It must pass the Authorization header, and cannot ask for a password itself." : "";
  return (refusal.value = isRefused
    ? `The proxy refuses the page’s requests, with status ${status}.${advice}`
    : undefined);
}

const isProblem = (headers: Headers) => headers.get("Content-Type") === "application/problem+json";

/** Sockets count as cut only if they keep failing while requests are answered. */
export function noteContact(isAnswering: boolean): void {
  if (!isAnswering) [failingSince, areSocketsCut.value] = [undefined, false];
}

export function watchSocket(socket: WebSocket): WebSocket {
  const fail = () => (areSocketsCut.value = performance.now() - (failingSince ??= performance.now()) > SOCKETS_FAIL_MS);
  socket.addEventListener("error", fail);
  socket.addEventListener("open", () => {
    socket.removeEventListener("error", fail);
    [failingSince, areSocketsCut.value] = [undefined, false];
  });
  return socket;
}
