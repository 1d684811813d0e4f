// The demo's fleet, and what the tour does to its links.

import { signal } from "@preact/signals";
import { type Address, ask } from "../peer/api";
import type { Status } from "../peer/types";

export interface Site {
  name: string;
  ship: boolean;
  kbit: number;
  rtt_ms: number;
  cut: boolean;
  removed: boolean;
  peers: (Address & { name: string; state: Status["state"] | null; markers: number | null })[];
}

export interface Demo {
  sites: Site[];
}

export const demo = signal<Demo>();

/** How many commands have been answered. A look that began before one of them may be out of date. */
let commands = 0;

export function sides({ sites }: Demo): { station: Site; ship: Site } {
  return { station: sites.find(({ ship }) => !ship)!, ship: sites.find(({ ship }) => ship)! };
}

export async function look(): Promise<void> {
  const before = commands;
  const seen = await ask<Demo>("GET", "/demo").catch(() => undefined);
  if (seen && commands === before) demo.value = seen;
}

export async function command(site: Site, verb: "cut" | "restore" | "remove" | "return"): Promise<void> {
  demo.value = await ask<Demo>("POST", `/demo/sites/${encodeURIComponent(site.name)}/${verb}`);
  commands++;
}
