// One tab's copy of one document. The editor always shows
//
//     saved (the peer's text at `version`)  +  sent (at most one edit, not yet answered)  +  unsent (typed since)
//
// Whatever the peer says is carried over the two pending parts, and returned as changes for the editor. An edit keeps
// its id until the peer has saved it, so it can be sent any number of times. Nothing here does I/O.

import { ChangeSet, type Text } from "@codemirror/state";
import type { Change, Edit, Snapshot } from "../peer/types";
import { type DraftEdit, describe, ID_MEMORY_MS, isAlreadyIn } from "./draft";
import { composeAll, difference, fromPatches, toPatches } from "./patches";
import { textOf } from "./positions";
import { SAVED, SENT, SHOWN, Weave } from "./weave";

const TRAIL_LENGTH = 512;

/** More places than this were not typed one by one, but replaced all at once. */
const MOST_PLACES_APART = 64;

export interface Step {
  changes: ChangeSet;
  /** Null where the peer cannot say. */
  author: string | null;
}

interface Sent {
  /** As it went out. Absent once the peer has said that it did not take it. */
  request?: Edit;
  at: number;
  /** The peer has it, but `saved` does not show it yet. */
  landed: boolean;
}

export class Replica {
  private saved: Text;
  private version: string;
  private sent?: Sent;
  private weave: Weave;
  private editsSaved = 0;
  /** Recent versions, and what changed after each. */
  private trail: { version: string; text: Text; step: Step }[] = [];

  constructor(
    snapshot: Snapshot,
    private readonly idPrefix: string,
    private readonly clock: () => number = Date.now,
  ) {
    this.saved = textOf(snapshot.text);
    this.version = snapshot.version;
    this.weave = new Weave(ChangeSet.empty(this.saved.length));
  }

  get shown(): Text {
    return this.pending.apply(this.saved);
  }

  get isSaved(): boolean {
    return (!this.sent || this.sent.landed) && this.unsent.empty;
  }

  /** The edit that may or may not be on the peer's disk. */
  get unanswered(): Edit | undefined {
    return this.sent?.landed ? undefined : this.sent?.request;
  }

  type(changes: ChangeSet): void {
    this.weave.type(changes);
  }

  /** The next edit to send, if there is one and the last is answered. */
  next(): Edit | undefined {
    if (this.sent ? this.sent.request : this.unsent.empty) return undefined;
    // Woven anew from just what the peer will be told.
    this.weave = this.sent ? new Weave(this.sentChanges, this.unsent) : new Weave(...splitOffFirst(this.unsent));
    const request = { id: this.id(0), base: this.version, patches: toPatches(this.saved, this.sentChanges) };
    this.sent = { request, at: this.sent?.at ?? this.clock(), landed: false };
    return request;
  }

  receive({ id, version, patches, author }: Change): ChangeSet {
    const steps = fromPatches(this.saved, patches, author === null);
    const changes = composeAll(steps);
    const text = changes.apply(this.saved);
    const isOwn = this.sent && id === this.id(0);
    const effect = isOwn ? this.settle(text) : this.carry(steps, changes);
    this.moveTo(text, version, { changes, author });
    return effect;
  }

  /** Takes the whole text, after a gap in which changes were missed. The sent edit must have been answered. */
  reset(snapshot: Snapshot): ChangeSet {
    const text = textOf(snapshot.text);
    const changes = difference(this.saved, text);
    const hasSent = this.sent && (this.sent.landed || this.landedLongAgo(this.sent, snapshot.text));
    const effect = hasSent ? this.settle(text) : this.carry([changes], changes);
    this.moveTo(text, snapshot.version, { changes, author: null });
    return effect;
  }

  /** The peer has the sent edit. A `reset` must follow, since no change showed what became of it. */
  markLanded(): void {
    if (this.sent) this.sent.landed = true;
  }

  /** The peer did not take the sent edit. It goes again under the same id, from a newer version. */
  markRejected(): void {
    if (this.sent) this.sent.request = undefined;
  }

  /** The peer will never take the sent edit as it is. It joins the unsent typing, where its user can cut it down. */
  takeBack(): void {
    this.weave = new Weave(ChangeSet.empty(this.saved.length), this.pending);
    this.sent = undefined;
  }

  /** The pending edits in a form that outlives this tab, under the ids that they have or would get. */
  draft(): DraftEdit[] {
    const afterSent = this.sentChanges.apply(this.saved);
    const edits = [
      { id: this.id(0), pieces: this.sent && !this.sent.landed ? describe(this.saved, this.sentChanges) : [] },
      { id: this.id(this.sent ? 1 : 0), pieces: describe(afterSent, this.unsent) },
    ];
    return edits.filter((edit) => edit.pieces.length > 0);
  }

  /** A recent version's text, and the steps from there to what the editor shows, of which the last is by `me`. */
  since(version: string, me: string): { text: Text; steps: Step[] } | undefined {
    const trail = [
      ...this.trail,
      { version: this.version, text: this.saved, step: { changes: this.pending, author: me } },
    ];
    const start = trail.findLastIndex((entry) => entry.version === version);
    return start < 0 ? undefined : { text: trail[start].text, steps: trail.slice(start).map(({ step }) => step) };
  }

  private get pending(): ChangeSet {
    return this.weave.between(SAVED, SHOWN);
  }

  private get sentChanges(): ChangeSet {
    return this.weave.between(SAVED, SENT);
  }

  private get unsent(): ChangeSet {
    return this.weave.between(SENT, SHOWN);
  }

  private id(ahead: number): string {
    return `${this.idPrefix}-${this.editsSaved + ahead}`;
  }

  /** The peer forgets ids after a day, so by then its "no" proves nothing and only the text can tell. */
  private landedLongAgo(sent: Sent, text: string): boolean {
    return this.clock() - sent.at > ID_MEMORY_MS && isAlreadyIn(text, describe(this.saved, this.sentChanges));
  }

  /** Step by step, as the peer does: their sum does not say which side of a deletion an insert was made on. */
  private carry(steps: ChangeSet[], sum: ChangeSet): ChangeSet {
    if (this.sent || !this.unsent.empty) return composeAll(steps.map((step) => this.weave.receive(step)));
    this.weave = new Weave(ChangeSet.empty(sum.newLength));
    return sum;
  }

  /** `text` is the peer's, and has the sent edit. Whatever else differs from this tab's guess, the peer is right. */
  private settle(text: Text): ChangeSet {
    const guess = this.sentChanges.apply(this.saved);
    this.weave = new Weave(ChangeSet.empty(guess.length), this.unsent);
    this.sent = undefined;
    this.editsSaved++;
    return this.weave.receive(difference(guess, text));
  }

  private moveTo(text: Text, version: string, step: Step): void {
    this.trail.push({ version: this.version, text: this.saved, step });
    if (this.trail.length > TRAIL_LENGTH) this.trail.shift();
    this.saved = text;
    this.version = version;
  }
}

/** After a removal, the peer says of each edit whether it moved. That means most if each edit has one place. */
function splitOffFirst(changes: ChangeSet): [first: ChangeSet, rest: ChangeSet] {
  const places: { from: number; to: number; insert: Text }[] = [];
  changes.iterChanges((from, to, _fromAfter, _toAfter, insert) => places.push({ from, to, insert }));
  const first = ChangeSet.of(places.splice(0, places.length > MOST_PLACES_APART ? places.length : 1), changes.length);
  return [first, ChangeSet.of(places, changes.length).map(first)];
}
