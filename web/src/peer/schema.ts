// Generated from the peer's OpenAPI document by `make api-types`. Do not edit.

export type Run = string;

export type Carrier = "udp" | "tcp";

export type Version = string;

export type PartKind = "same" | "added" | "deleted";

export type Code =
  | "malformed"
  | "bad-name"
  | "bad-id"
  | "unauthorized"
  | "bad-host"
  | "bad-origin"
  | "revoked"
  | "read-only"
  | "protected"
  | "not-operator"
  | "no-such-document"
  | "not-held"
  | "no-such-edit"
  | "no-such-conflict"
  | "no-such-version"
  | "no-such-file"
  | "not-here"
  | "no-such-member"
  | "no-such-person"
  | "not-found"
  | "method-not-allowed"
  | "base-too-old"
  | "run-ended"
  | "edit-lost"
  | "name-taken"
  | "unconfirmed"
  | "denied"
  | "too-large"
  | "out-of-range"
  | "bad-parcel"
  | "joining"
  | "damaged"
  | "busy"
  | "stopping"
  | "disk-failed"
  | "undecided"
  | "disk-full";

export type Ids = string;

export type Patch = [number, number, string];

export type FileHold = "budget" | "silence";

export type FileReach = "this-peer" | "this-site" | "another-site";

export type FileState = "here" | "fetching" | "on-request" | "waiting" | "no-room";

export type FromPeer =
  | {
      confirmed: boolean;
      doc: string;
      identity: string;
      lacks?: Ids[];
      markers: number;
      name: string;
      run: Run;
      runs?: Ids[];
      text: string;
      type: "text";
      version: Version;
    }
  | {
      author: string | null;
      doc: string;
      id: string | null;
      ids: Ids | null;
      patches: Patch[];
      runs?: Ids[];
      type: "change";
      version: Version;
    }
  | {
      doc: string;
      id: string;
      ids: Ids;
      maybe_saved_before?: boolean;
      type: "saved";
      version: Version;
    }
  | {
      confirmed: boolean;
      doc: string;
      fresh: boolean;
      name: string | null;
      reach: ("this-peer" | "another-site" | "everyone") | null;
      type: "state";
    }
  | {
      at_micros: number;
      tag: number;
      type: "shown";
    }
  | {
      code: Code;
      detail: string;
      doc: string | null;
      id: string | null;
      maybe_saved_before?: boolean;
      status: number;
      type: "error";
    };

export type Hold = "held" | "arriving" | "leaving" | "kept" | "not-held";

export type LossKind =
  | "unknown"
  | "edit"
  | "text"
  | "given-up"
  | "records"
  | "doubled"
  | "maybe-doubled"
  | "undeleted"
  | "differed"
  | "emptied"
  | "attachment";

export type Role = "read" | "write" | "operate";

export type Raw = string;

export type ReorderingKind = "swapped" | "guessed";

export type Restoral = "unchanged" | "restored" | "newer" | "unknown" | "changed" | "failed";

export type Restored = Saved & {
  unchanged?: boolean;
};

export type Silence = "paused" | "out-of-budget" | "near-budget" | "off-schedule";

export type Topic =
  | "problem"
  | "losses"
  | "damaged"
  | "last-copy"
  | "carried"
  | "reads-wait"
  | "conflicts"
  | "reports"
  | "collisions"
  | "budget"
  | "orders"
  | "revoked-edits"
  | "attachments"
  | "people";

export interface Abandoned {
  copy: string;
}

export interface Acknowledgement {
  acked: number;
  name: string;
  site: string;
}

export interface AddPerson {
  address?: string;
  name: string;
  read_only?: boolean;
}

export interface Agreed {}

export interface Append {
  id: string;
  own_line?: boolean;
  run?: Run;
  text: string;
}

export interface Attempt {
  address: string;
  at: number;
  carrier: Carrier;
  name: string;
  outcome: string;
}

export interface Authors {
  runs: [string, number][];
  version: Version;
}

export interface Blocker {
  acked: number;
  key: string;
  name: string;
  removal_at: number | null;
  since: number;
  site: string;
  warned: boolean;
}

export interface BrokenLink {
  doc: string;
  emptied_by: string;
  path: string;
}

export interface BroughtEdit {
  deleted: string;
  held_back: boolean;
  inserted: string;
  moved: boolean;
}

export interface BroughtHome {
  edits: BroughtEdit[];
  name: string;
  refiled: boolean;
  trashed: boolean;
}

export interface Budget {
  bytes: number | null;
  renews_on: number | null;
}

export interface CatchUp {
  left: number;
  seconds_left: number | null;
  total: number;
}

export interface Changes {
  parts: Part[];
}

export interface Part {
  at: number | null;
  author: string | null;
  deletion: string | null;
  kind: PartKind;
  text: string;
}

export interface Choice {
  chosen: string[] | null;
}

export interface Collision {
  detail: string;
  identity: string;
  kind: "renamed-twice" | "trashed-and-kept" | "same-name" | "edited-in-trash";
  name: string;
  others: string[];
}

export interface Compare {
  earlier: Edition | null;
  runs?: boolean;
}

export interface Edition {
  held: number;
  ids: Ids[];
  read: number;
  term: number;
}

export interface Compared {
  confirmed: boolean;
  discarded: boolean;
  edition: Edition;
  fresh: boolean;
  identity: string;
  lacks: Ids[];
  name: string | null;
  older_text: string | null;
  runs: Ids[];
  text: string;
  version: Version;
}

export interface Conflict {
  after: Ids | null;
  before: Ids | null;
  context: string[];
  doc: string;
  id: string;
  line: number;
  position: number;
  sides: Side[];
  text: string;
}

export interface Side {
  author: string;
  had: string;
  partial: boolean;
  text: string;
}

export interface Cost {
  bytes: number;
  markers: number;
}

export interface Council {
  leader: string | null;
  named: string[];
  voters: string[];
  waiting_for: string[];
}

export interface Created {
  identity: string;
  name: string;
  run: Run;
  trashed?: boolean;
}

export interface Device {
  id: string;
  name: string;
  since: number;
}

export interface Dismissal {
  through: number;
}

export interface DocVersion {
  identity: string;
  name: string;
  version: Version;
}

export interface DocVersions {
  all: boolean;
  cursor: string;
  documents: DocVersion[];
}

export interface Document {
  confirmed: boolean;
  fresh: boolean;
  identity: string;
  markers: number;
  name: string | null;
  text: string;
  version: Version;
}

export interface DocumentMemory {
  heap_bytes: number;
  live_bytes: number;
  name: string;
}

export interface EarlierText {
  text: string;
}

export interface EarlierVersion {
  added: number;
  at: number;
  authors: string[];
  began: string;
  deleted: number;
  id: string;
}

export interface Edit {
  base: Version | null;
  id: string;
  passages?: Passage[];
  patches: Patch[];
  run?: Run;
}

export interface Passage {
  after: Ids | null;
  before: Ids | null;
  rival: string | null;
  text: string;
  was: string;
}

export interface Epoch {
  at: number;
  by: string | null;
  epoch: number;
  event: "founded" | "joined" | "returned" | "removed" | "retired" | "revoked" | "restored" | "lost" | "replaced";
  keys: string[];
  names: string[];
  reason: string;
}

export interface Erased {}

export interface Expel {
  names?: string[];
  preview?: boolean;
  reason?: string;
  sites?: string[];
  with_invited?: boolean;
}

export interface Expelled {
  epoch: number;
  frees: Cost;
  invited: string[];
  names: string[];
  obstacle: string | null;
  still_blocking: string[];
  takes_out: string | null;
}

export interface File {
  at: number;
  by: string;
  emptied_by?: string;
  hash: string;
  height?: number;
  held_by?: FileHold;
  here: boolean;
  original?: FilePart;
  path: string;
  preview?: FilePart;
  reach?: FileReach;
  received: number;
  rival_of?: string;
  sent?: number;
  size: number;
  state: FileState;
  width?: number;
}

export interface FilePart {
  hash: string;
  held_by?: FileHold;
  here: boolean;
  reach?: FileReach;
  received: number;
  size: number;
  state: FileState;
}

export interface FileGone {}

export interface FileSummary {
  bytes_here: number;
  count: number;
  emptied: number;
  fetching: number;
  here: number;
  no_room: number;
  only_here: number;
  only_here_bytes: number;
  only_here_own?: number;
  rivals: number;
  sent_bytes: number;
}

export interface FileTrash {
  files: TrashedFile[];
}

export interface TrashedFile {
  arrived: string | null;
  at: number;
  by: string;
  hash: string;
  here: boolean;
  id: string;
  path: string;
  replaced: boolean;
  size: number;
}

export interface Filed {
  identity: string;
  name: string;
}

export interface Files {
  complete: boolean;
  files: File[];
  max_size: number;
  version: string;
}

export interface Fleet {
  blockers: Blocker[];
  checkpoint: number;
  cost: Cost;
  council: Council;
  epoch: number;
  history: Epoch[];
  id: string;
  links: Link[];
  members: Member[];
  policy: Policy;
  sites: Site[];
  stable: number;
  traffic: Traffic;
  wire_format: number;
}

export interface Link {
  alive: boolean;
  local: boolean;
  name: string;
  queued_bytes: number;
  rate_kbit: number;
  received_bytes: number;
  rtt_ms: number;
  sent_bytes: number;
  site: string;
  upward: boolean;
}

export interface Member {
  acked: number;
  address: string | null;
  down_kbit: number;
  in_contact: boolean;
  key: string;
  last_contact: number | null;
  local_address: string | null;
  name: string;
  operator: boolean;
  partial: boolean;
  read_only: boolean;
  site: string;
  standing: "member" | "removed" | "retired" | "revoked";
  up_kbit: number;
  version: string | null;
  voter: boolean;
  wire_format: number | null;
}

export interface Policy {
  remove_after_seconds: number | null;
  warn_after_seconds: number;
}

export interface Site {
  blockers: number;
  in_contact: number;
  last_contact: number | null;
  members: number;
  name: string;
}

export interface Traffic {
  by_purpose: {
    [k: string]: number;
  };
  received_bytes: number;
  sent_bytes: number;
}

export interface Found {
  best: number | null;
  hits: Hit[];
  matches: number;
  name: string;
  named: boolean;
  unread: boolean;
}

export interface Hit {
  after: string;
  before: string;
  ids: Ids[];
  position: number;
  text: string;
}

export interface Holdings {
  ids: Ids[];
  ledger: number;
  preview: boolean;
}

export interface Invite {
  expires_seconds?: number;
  operator?: boolean;
  read_only?: boolean;
  uses?: number;
}

export interface Invited {
  expires: number;
  provisional: boolean;
  ticket: string;
}

export interface Lan {
  address: string | null;
  authority_fingerprint: string | null;
  fingerprint: string | null;
  on: boolean;
  problem: string | null;
}

export interface Listed {
  changed: number;
  conflicts: number;
  identity: string;
  live_bytes: number;
  markers: number;
  name: string;
  version: Version;
}

export interface Look {
  before: string | null;
}

export interface Loss {
  at: number;
  detail: string;
  doc: string | null;
  id: string | null;
  kind: LossKind;
  number: number;
  text: string;
}

export interface Memory {
  documents: DocumentMemory[];
  heap_bytes: number;
  peak_heap_bytes: number;
}

export interface Move {
  after: string;
  before: string;
  by: string | null;
}

export interface Pack {
  documents: number;
  files: ParcelFile[];
  left_out: number;
  summary: string;
}

export interface ParcelFile {
  base64: string;
  name: string;
}

export interface PackOrder {
  max_bytes: number | null;
  site: string;
  text?: boolean;
}

export interface Pairing {
  address: string;
  digits: string;
  expires: number;
  is_shared: boolean;
  link: string;
  name: string;
  qr: string[];
  role: Role;
}

export interface ParcelSite {
  acknowledged: boolean;
  arriving: PieceProgress;
  heard: number | null;
  leaving: PieceProgress;
  packed: number | null;
  site: string;
  waiting: number;
}

export interface PieceProgress {
  bytes: number;
  of: number;
}

export interface Period {
  bytes: number;
  date: string;
}

export interface Person {
  devices: Device[];
  has_digits: boolean;
  name: string;
  role: Role;
}

export interface Problem {
  code: Code;
  detail: string;
  instead?: string;
  maybe_saved_before?: boolean;
  status: number;
  title: string;
  type: string;
}

export interface Progress {
  reach: "this-peer" | "another-site" | "everyone";
  shown: boolean;
}

export interface Protect {
  editors: string[];
}

export interface ProtectedFolder {
  folder: string;
  is_editor: boolean;
  members: string[];
  sites: string[];
}

export interface RefileMany {
  docs: string[];
  restore?: boolean;
}

export interface Refiled {
  docs: Filed[];
  files?: number;
  unseen?: string[];
}

export interface Removal {
  at: number;
  by: string | null;
  reason: string;
}

export interface Rename {
  id: string | null;
  to: string;
}

export interface RenameFile {
  hash?: string;
  to: string;
}

export interface Reordering {
  after: string[];
  at: number;
  before: string[];
  doc: string | null;
  ids: Ids | null;
  kind: ReorderingKind;
  number: number;
  position: number | null;
}

export interface Report {
  after: Ids | null;
  author: string | null;
  brought_back: boolean;
  cause:
    "waited" | "removal" | "revocation" | "old-copy" | "damage" | "write-off" | "give-up" | "expulsion" | "unknown";
  doc: string;
  id: string;
  identity: string;
  ids: Ids;
  moved: Move | null;
  outcome: "exact" | "moved" | "already-gone" | "refused" | "unchecked" | "absent";
  position: number | null;
  provisional: boolean;
  remains: [number, string][];
  stretches: [number, number][];
  text: string;
}

export interface RestBroughtHome {
  brought: string[];
  differing: string[];
  faults: string[];
  lacking: [string, string][];
}

export interface Restore {
  reason: string;
}

export interface RestoreAll {
  apply?: boolean;
  before: string;
  plans?: string[];
}

export interface RestoreFile {
  to?: string;
}

export interface RestoreOne {
  before?: string;
  deletion?: string;
  id: string;
  newest?: string;
  replacing?: string;
  version?: string;
}

export interface Saved {
  ids: Ids;
  maybe_saved_before?: boolean;
  version: Version;
}

export interface RestoredAll {
  docs: RestoredDocument[];
  unchanged: number;
}

export interface RestoredDocument {
  added: number;
  deleted: number;
  detail: string | null;
  from_trash: boolean;
  identity: string;
  name: string;
  outcome: Restoral;
  plan: string | null;
}

export interface RevokedDecision {
  bring_back: boolean;
  ids: string[];
}

export interface RevokedEdits {
  asked_for: boolean;
  author: string;
  deleted: number;
  doc: string;
  holder: string;
  id: string;
  inserted: number;
}

export interface Rewording {
  deleted: string;
  inserted: string;
  kept: string;
}

export interface Sample {
  at: number;
  disk_bytes: number;
  heap_bytes: number;
  markers: number;
  markers_in_documents: number;
  received_bytes: number;
  sent_bytes: number;
}

export interface Schedule {
  windows: string[];
}

export interface SetLan {
  listen?: string;
  on: boolean;
}

export interface Settle {
  text: string | null;
}

export interface Settled {
  id: string;
}

export interface SignIn {
  code: string;
  device?: string;
}

export interface SignInCode {
  code: string;
}

export interface SignedOut {}

export interface Status {
  attempts: Attempt[];
  blockers: string[];
  carries_for: string[];
  catch_up: CatchUp | null;
  checkpoint: number;
  collisions: number;
  confirmed: boolean;
  conflicts: number;
  damaged: string[];
  disk_bytes: number;
  documents: number;
  dropped: number;
  epoch: number;
  files?: FileSummary;
  folders: string[] | null;
  folders_arriving: boolean;
  heap_bytes: number;
  held: number;
  in_contact: number;
  key: string;
  losses: number;
  markers: number;
  markers_in_documents: number;
  member_count: number;
  members: Acknowledgement[];
  name: string;
  now: number;
  operator: boolean;
  person: string | null;
  problem: string | null;
  protected: string[];
  reach: "this-peer" | "another-site" | "everyone";
  reach_with_files: "this-peer" | "another-site" | "everyone";
  read_only: boolean;
  reads_wait: boolean;
  refused: boolean;
  removal: Removal | null;
  reorderings: number;
  reports: number;
  reports_digest: string;
  run: Run;
  silence: Silence | null;
  site: string;
  sites_in_contact: number;
  stable: number;
  state: "joining" | "member" | "removed" | "rejoining" | "retired" | "revoked";
  stranded: number;
  uptime_seconds: number;
  version: string;
  waits: Wait[];
  warnings: Warning[];
}

export interface Wait {
  advice: string;
  problem: boolean;
  reason: string;
  remedy:
    | "patience"
    | "connect"
    | "connect-or-remove"
    | "connect-or-restore"
    | "connect-or-vouch"
    | "connect-to-fleet"
    | "connect-or-give-up"
    | "ask-them"
    | "restore-council"
    | "restore-backup"
    | "mend-disk"
    | "join-again"
    | "rename"
    | "stop-one-copy"
    | "abandon-one-side"
    | "revoke";
  since: number;
  what: ("delivery" | "cleanup" | "join" | "return" | "motion" | "profile" | "council")[];
  whom: string[];
}

export interface Warning {
  text: string;
  topic: Topic;
}

export interface Stopping {}

export interface Stored {
  hash: string;
  size: number;
}

export interface TakeBack {
  id: string | null;
}

export interface Token {
  person?: string;
  token: string;
}

export interface TopFolder {
  attachments: number;
  bytes: number | null;
  documents: number | null;
  kept_for: string[];
  name: string;
  state: Hold;
}

export interface TopFolders {
  chosen: string[] | null;
  current: boolean;
  folders: TopFolder[];
  voter: boolean;
}

export interface Trashed {
  arrived: string | null;
  at: number;
  by: string;
  contents: string | null;
  edited: boolean;
  identity: string;
  name: string;
}

export interface Unpacked {
  documents: string[];
  from: string;
  part: number;
  parts: number;
  site: string;
  summary: string;
  waits: boolean;
}

export interface Usage {
  budget: number | null;
  days: Period[];
  in_use: boolean;
  metered: boolean;
  month: number;
  months: Period[];
  near_budget: boolean;
  removal_at: number | null;
  renews: string;
  renews_on: number;
  runs_out: string | null;
  schedule: string[];
  silence: Silence | null;
  silent_until: number | null;
  summary: string;
  today: number;
}

export interface Voters {
  names: string[];
}
