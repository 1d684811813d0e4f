// The attachments that this laptop knows of. They are asked for again and again, and not waited for: a browser has six
// connections to a peer for all its tabs.

import { signal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { ask } from "../peer/api";
import { repeat } from "../peer/polling";
import type { Attachment, Attachments } from "../peer/types";

const PAUSE_MS = { busy: 1000, idle: 4000 };

/** By path. Undefined until the peer has answered. */
export const attachments = signal<Map<string, Attachment>>();
export const largestSize = signal(Infinity);

let [version, asked, followers, stop] = ["", 0, 0, () => {}];

export const filePath = (path: string) => `/files/${encodeURIComponent(path)}`;

/** The fetches that this tab has asked for, by their paths in the API. Others may be the peer's own, which nobody can withdraw. */
export const requests = signal(new Set<string>());

export const fetchPath = (path: string, part?: "original") => `${filePath(path)}/fetch${part ? `?part=${part}` : ""}`;

export async function request(path: string, isWanted: boolean): Promise<void> {
  await ask(isWanted ? "POST" : "DELETE", path);
  const others = [...requests.peek()].filter((it) => it !== path);
  requests.value = new Set(isWanted ? [...others, path] : others);
}

export async function listAgain(): Promise<void> {
  const mine = (asked = Math.max(asked + 1, Date.now()));
  const list = await ask<Attachments>("GET", "/files");
  if (mine !== asked && attachments.peek()) return;
  largestSize.value = list.max_size;
  if (list.version !== version) attachments.value = new Map(list.files.map((file) => [file.path, file]));
  version = list.version;
}

async function listIfDue(): Promise<void> {
  const isComing = (file: Attachment) => [file, file.preview, file.original].some((it) => it?.state === "fetching");
  const isBusy = [...(attachments.peek()?.values() ?? [])].some(isComing);
  if (isBusy || Date.now() - asked >= PAUSE_MS.idle) await listAgain().catch(() => {});
}

/** Returns how to stop. */
export function followAttachments(): () => void {
  if (followers++ === 0) {
    void listAgain().catch(() => {});
    stop = repeat(listIfDue, PAUSE_MS.busy);
  }
  return () => void (--followers === 0 && stop());
}

export function useAttachments(): Map<string, Attachment> | undefined {
  useEffect(followAttachments, []);
  return attachments.value;
}
