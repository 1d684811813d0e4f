// Where the user is. It lives in the address's fragment, so that links, reloads and Back all work.

import { signal } from "@preact/signals";

interface Route {
  path: string;
  query: URLSearchParams;
  /** Names this entry of the browser's history. */
  visit: number;
}

export const route = signal<Route>({ path: "/", query: new URLSearchParams(), visit: 0 });

let followed = "";

export function followRoute(): void {
  followed = location.hash;
  const [path, query] = location.hash.slice(1).split("?");
  if (history.state === null) history.replaceState(Math.random(), "");
  route.value = { path: path || "/", query: new URLSearchParams(query), visit: history.state };
}

export function docLink(name: string): string {
  return `#/doc?name=${encodeURIComponent(name)}`;
}

/** Points out the text from the first of these characters to the last. */
export function passageLink(name: string, ids: string[]): string {
  return `${docLink(name)}&ids=${ids.join()}`;
}

/** `anchor` names a heading to scroll to. */
export function previewLink(name: string, anchor = ""): string {
  return `${docLink(name)}&preview=${encodeURIComponent(anchor)}`;
}

/** `more` may choose a `version`, another to compare it `with`, or the look since which nothing was `seen`. */
export function historyLink(name: string, more: Record<string, string> = {}): string {
  return `#/history?${new URLSearchParams({ name, ...more })}`;
}

/** `anchor` may name a page of a PDF, as "page=3" does. */
export function fileLink(path: string, anchor = ""): string {
  return `#/file?path=${encodeURIComponent(path)}${/^page=\d+$/.test(anchor) ? `&${anchor}` : ""}`;
}

export function folderLink(path: string): string {
  return path ? `#/?folder=${encodeURIComponent(path)}` : "#/";
}

/**
 * Goes there without giving Back another step, unless the user has just gone elsewhere: a click changes the address at
 * once, and the page is told only later.
 */
export function replaceRoute(link: string): void {
  if (location.hash !== followed) return;
  history.replaceState(null, "", link);
  followRoute();
}
