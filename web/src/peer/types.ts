// The parts of docs/api.md that the page reads. Positions count code points, and moments are Unix seconds.

export type Patch = [position: number, deleted: number, inserted: string];
export type Reach = "this-peer" | "another-site" | "everyone";

export interface Edit {
  id: string;
  base: string;
  patches: Patch[];
}

export interface Snapshot {
  text: string;
  version: string;
}

/** With the ids of its characters, from left to right. */
export interface Watched extends Snapshot {
  runs: string[];
  /** Those of the ids that the watcher `expects` which the peer has not got, not even as deleted text. */
  lacks?: string[];
}

export interface Change {
  version: string;
  patches: Patch[];
  /** The ids of the characters that are new, from left to right. */
  runs: string[];
  /** Null if the peer's copy was replaced as a whole. */
  ids: string | null;
  id: string | null;
  author: string | null;
}

export type LiveMessage =
  | ({ type: "text" } & Watched)
  | ({ type: "change" } & Change)
  | { type: "saved"; id: string; ids: string }
  | { type: "state"; fresh: boolean }
  | { type: "error"; id: string | null; code: string; status: number; detail: string };

export interface Listing {
  name: string;
  live_bytes: number;
  changed: number;
}

export interface Found {
  name: string;
  named: boolean;
  matches: number;
  hits: { position: number; before: string; text: string; after: string }[];
}

export interface Authors {
  version: string;
  runs: [name: string, length: number][];
}

export interface Loss {
  number: number;
  at: number;
  doc: string | null;
  kind: "unknown" | "edit" | "text" | "given-up" | "records";
  text: string;
  detail: string;
}

export interface Report {
  ids: string;
  doc: string;
  outcome: "exact" | "moved" | "already-gone" | "refused";
  /** A revoked peer, if the edit was not this one's own. */
  author?: string | null;
  text: string;
  position: number | null;
  stretches: [start: number, end: number][];
}

export interface Wait {
  what: ("delivery" | "cleanup" | "join" | "return" | "motion" | "profile" | "council")[];
  whom: string[];
  since: number;
  reason: string;
  advice: string;
  remedy: string;
  problem: boolean;
}

export interface Status {
  name: string;
  site: string;
  key: string;
  now: number;
  operator: boolean;
  state: "joining" | "member" | "removed" | "rejoining" | "retired" | "revoked";
  confirmed: boolean;
  epoch: number;
  checkpoint: number;
  stable: number;
  markers: number;
  reach: Reach;
  stranded: number;
  reports: number;
  losses: number;
  dropped: number;
  catch_up: { left: number; total: number; seconds_left: number | null } | null;
  in_contact: number;
  member_count: number;
  blockers: string[];
  removal: { by: string | null; reason: string; at: number } | null;
  waits: Wait[];
  problem: string | null;
  refused: boolean;
  damaged: string[];
}

export interface Sample {
  at: number;
  markers: number;
  heap_bytes: number;
}

export interface Member {
  name: string;
  site: string;
  standing: "member" | "removed" | "retired" | "revoked";
  operator: boolean;
  voter: boolean;
  acked: number;
  in_contact: boolean;
  last_contact: number | null;
}

export interface Blocker {
  name: string;
  site: string;
  since: number;
  removal_at: number | null;
}

export interface Link {
  name: string;
  site: string;
  local: boolean;
  alive: boolean;
  rtt_ms: number;
  sent_bytes: number;
  received_bytes: number;
}

export interface Epoch {
  epoch: number;
  event: "founded" | "joined" | "returned" | "removed" | "retired" | "revoked";
  names: string[];
  by: string | null;
  reason: string | null;
  at: number;
}

export interface Cost {
  markers: number;
  bytes: number;
}

export interface Fleet {
  epoch: number;
  checkpoint: number;
  members: Member[];
  links: Link[];
  traffic: { sent_bytes: number; received_bytes: number };
  blockers: Blocker[];
  cost: Cost;
  history: Epoch[];
  council: { voters: string[]; leader: string | null };
}

export interface Removal {
  frees: Cost;
  still_blocking: string[];
}
