// What the whole page knows about its peer.

import { computed, signal } from "@preact/signals";
import { ask, Problem } from "./api";
import { repeat } from "./polling";
import { noteContact } from "./proxy";
import type { Reach, Status, Topic } from "./types";

/** A peer that hangs neither answers nor refuses. */
const PATIENCE_MS = 5000;

/** Beside a warning of these, "Held by everyone" would be false comfort. */
const ENDANGERING: Topic[] = ["last-copy", "carried", "losses", "damaged"];

export const status = signal<Status>();
export const contact = signal<"waiting" | "answering" | "silent" | "signed-out">("waiting");

/** A ship's crew are in contact with each other, and still miss most of what the fleet writes. */
export const isCutOff = computed(() => !!status.value && 2 * status.value.in_contact <= status.value.member_count);

const saves = signal(0);
const savesInStatus = signal(0);

export const reach = computed<Reach>(() => {
  const peer = status.value;
  // A status that was asked for before the last save says nothing about that save.
  if (!peer || savesInStatus.value !== saves.value) return "this-peer";
  // Where this laptop is everyone, an edit is still on one disk.
  const isInDoubt = peer.member_count === 1 || peer.state !== "member" || peer.stranded > 0;
  return isInDoubt || peer.warnings.some(({ topic }) => ENDANGERING.includes(topic))
    ? "this-peer"
    : peer.reach_with_files;
});

/** How many attachments keep `reach` from saying that the text has left. */
export const filesBehindText = computed(() => {
  const peer = status.value;
  const hasLeft = savesInStatus.value === saves.value && peer?.state === "member" && peer.reach !== "this-peer";
  const isInDoubt = peer?.warnings.some(({ topic }) => topic !== "carried" && ENDANGERING.includes(topic));
  return hasLeft && !isInDoubt && peer.carries_for.length === 0 ? (peer.files?.only_here ?? 0) : 0;
});

/** The council takes no request from an operator who is out of the fleet. */
export const mayOperate = computed(() => !!status.value?.operator && status.value.state === "member");

/** Whether the user decides for this laptop and its site, as a person on their own device does not. */
export const mayManage = computed(() => !!status.value && status.value.person === null);

/** A laptop's reports are of whatever was written on it or carried by it, which a reader or one of its people need not have written. */
export const areReportsOwn = computed(() => mayManage.value && !status.value!.read_only);

/** What the user's writing is signed with, as the peer names authors. */
export const writer = computed(() => {
  const { person, name } = status.value ?? {};
  return person ? `${person} on ${name}` : (name ?? "");
});

/** False on a laptop that can only read, is not let in yet, or can never return. */
export const mayWrite = computed(
  () => !!status.value && !status.value.read_only && status.value.state !== "joining" && !isFinal(status.value.state),
);

const closedFolders = computed(() => JSON.stringify(status.value?.protected ?? []));

/** Whether that name, or that folder with a slash at its end, lies in a folder that only others may change. */
export function isProtected(name: string): boolean {
  return (JSON.parse(closedFolders.value) as string[]).some((folder) => name.normalize().startsWith(`${folder}/`));
}

/** By the peer's clock, which may differ from the browser's. */
export function secondsSince(moment: number): number {
  return status.peek()!.now - moment;
}

export function noteSaved(): void {
  saves.value++;
}

export function followStatus(): void {
  repeat(async () => {
    const savesBefore = saves.value;
    const timer = setTimeout(() => (contact.value = "silent"), PATIENCE_MS);
    try {
      status.value = await ask<Status>("GET", "/status?members=false");
      savesInStatus.value = savesBefore;
      contact.value = "answering";
    } catch (error) {
      contact.value = error instanceof Problem && error.code === "unauthorized" ? "signed-out" : "silent";
    }
    clearTimeout(timer);
    noteContact(contact.value === "answering");
  }, 700);
}

/** Whether a peer in this state or standing can never return. */
export const isFinal = (standing: string) => standing === "retired" || standing === "revoked";
