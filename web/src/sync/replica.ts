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

const TRAIL_LENGTH = 512;

interface Sent {
  changes: ChangeSet;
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
  private unsent: ChangeSet;
  private editsSaved = 0;
  /** Recent versions, and what changed after each. */
  private trail: { version: string; text: Text; changes: ChangeSet }[] = [];

  constructor(
    snapshot: Snapshot,
    private readonly idPrefix: string,
    private readonly clock: () => number = Date.now,
  ) {
    this.saved = textOf(snapshot.text);
    this.version = snapshot.version;
    this.unsent = ChangeSet.empty(this.saved.length);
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
    this.unsent = this.unsent.compose(changes);
  }

  /** The next edit to send, if there is one and the last is answered. */
  next(): Edit | undefined {
    if (!this.sent && !this.unsent.empty) {
      this.sent = { changes: this.unsent, at: this.clock(), landed: false };
      this.unsent = ChangeSet.empty(this.unsent.newLength);
    }
    if (!this.sent || this.sent.request) return undefined;
    this.sent.request = { id: this.id(0), base: this.version, patches: toPatches(this.saved, this.sent.changes) };
    return this.sent.request;
  }

  receive(change: Change): ChangeSet {
    const changes = fromPatches(this.saved, change.patches);
    const text = changes.apply(this.saved);
    if (change.id === this.id(0) && this.sent) return this.settle(this.sent, text, change.version, changes);
    // A copy that was replaced as a whole may come as one coarse patch.
    const isCoarse = change.author === null && change.patches.some(([, deleted, inserted]) => deleted && inserted);
    return this.advance(text, change.version, isCoarse ? difference(this.saved, text) : changes);
  }

  /** Takes the whole text, after a gap in which changes were missed. The sent edit must have been answered. */
  reset(snapshot: Snapshot): ChangeSet {
    const text = textOf(snapshot.text);
    const changes = difference(this.saved, text);
    if (this.sent && (this.sent.landed || this.landedLongAgo(this.sent, snapshot.text))) {
      return this.settle(this.sent, text, snapshot.version, changes);
    }
    return this.advance(text, snapshot.version, changes);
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
    this.unsent = this.pending;
    this.sent = undefined;
  }

  /** The pending edits in a form that outlives this tab, under the ids that they have or would get. */
  draft(): DraftEdit[] {
    const afterSent = this.sent ? this.sent.changes.apply(this.saved) : this.saved;
    const edits = [
      { id: this.id(0), pieces: this.sent && !this.sent.landed ? describe(this.saved, this.sent.changes) : [] },
      { id: this.id(this.sent ? 1 : 0), pieces: describe(afterSent, this.unsent) },
    ];
    return edits.filter((edit) => edit.pieces.length > 0);
  }

  /** A recent version's text, and the changes from there to what the editor shows. */
  since(version: string): { text: Text; changes: ChangeSet } | undefined {
    if (version === this.version) return { text: this.saved, changes: this.pending };
    const start = this.trail.findIndex((step) => step.version === version);
    if (start < 0) return undefined;
    const steps = this.trail.slice(start);
    return { text: steps[0].text, changes: composeAll([...steps.map((step) => step.changes), this.pending]) };
  }

  private get pending(): ChangeSet {
    return this.sent ? this.sent.changes.compose(this.unsent) : this.unsent;
  }

  private id(ahead: number): string {
    return `${this.idPrefix}-${this.editsSaved + ahead}`;
  }

  /** The peer forgets ids after a day, so by then its "no" proves nothing and only the text can tell. */
  private landedLongAgo(sent: Sent, text: string): boolean {
    return this.clock() - sent.at > ID_MEMORY_MS && isAlreadyIn(text, describe(this.saved, sent.changes));
  }

  private advance(text: Text, version: string, changes: ChangeSet): ChangeSet {
    this.moveTo(text, version, changes);
    if (!this.sent) return this.carryOverUnsent(changes);
    const mine = this.sent.changes;
    this.sent.changes = mine.map(changes, true);
    return this.carryOverUnsent(changes.map(mine));
  }

  /** The peer's text now has the sent edit. Where it put that differently than this tab guessed, the peer is right. */
  private settle(sent: Sent, text: Text, version: string, changes: ChangeSet): ChangeSet {
    const guessed = sent.changes.apply(this.saved);
    this.sent = undefined;
    this.editsSaved++;
    this.moveTo(text, version, changes);
    return this.carryOverUnsent(difference(guessed, text));
  }

  /** At the same place, own typing goes first: it stays with the character before it, as it does on the peer. */
  private carryOverUnsent(changes: ChangeSet): ChangeSet {
    const mine = this.unsent;
    this.unsent = mine.map(changes, true);
    return changes.map(mine);
  }

  private moveTo(text: Text, version: string, changes: ChangeSet): void {
    this.trail.push({ version: this.version, text: this.saved, changes });
    if (this.trail.length > TRAIL_LENGTH) this.trail.shift();
    this.saved = text;
    this.version = version;
  }
}
