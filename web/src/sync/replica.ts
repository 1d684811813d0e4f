// One tab's copy of one document. The editor always shows
//
//     saved (the peer's text at `version`)  +  sent (at most one edit, not yet answered)  +  unsent (typed since)
//
// Each change from the peer is carried over the two pending parts, and returned as changes for the editor. Where some
// were missed, the pending parts are placed in the new text by the ids of their neighbours. Texts are never compared.
// Nothing here does I/O.

import { ChangeSet, type Text } from "@codemirror/state";
import { freshId } from "../fresh-id";
import type { Change, Edit, Passage, Watched } from "../peer/types";
import { splitOffBatch } from "./batch";
import { Copy } from "./copy";
import { describe, type Hunk, identify, lengthOf, newestNamed, place, standIns } from "./hunks";
import { crossedPassages, withEarlier } from "./late";
import { composeAll, fromPatches, insertedBy, inWholeCharacters, toPatches } from "./patches";
import { countCodePoints } from "./positions";
import { formatSpan, parseSpan, type Range, type Span } from "./runs";
import { PieceTable, SAVED, SENT, SHOWN } from "./piece-table";

const TRAIL_LENGTH = 512;

/** Carrying takes a pass for each patch. Past this many, it is quicker to read the text again. */
const MOST_PATCHES_CARRIED = 200;

export interface Step {
  changes: ChangeSet;
  /** Null where the peer cannot say. */
  author: string | null;
}

export interface Sent {
  /** Its id is used again only once the peer has turned it down for good, so this can be sent any number of times. */
  request: Edit;
  /** When it first went, in milliseconds on the browser's clock. */
  at: number;
}

/** What the peer said of the sent edit, where no change showed it. If it is "forgotten", it may have been saved. */
export type Answer = { savedAs: string } | "rejected" | "forgotten";

/** The pending typing, in a form that outlives its tab. */
export interface Draft {
  /** All of it, the sent edit included. */
  hunks: Hunk[];
  /** With what is left to do if it was saved. */
  sent?: Sent & { rest: Hunk[] };
  /** Whoever goes on uses the ids that the tab would have, so the peer notices if it did get further. */
  nextId: string;
  /** How many keys have deleted pending typing so far. */
  takeBacks?: number;
  /** No tab has used `nextId` before this moment, in milliseconds on the browser's clock. */
  at: number;
  /** Nor before this run of the peer. A draft of the first release has none. */
  run?: string;
}

export interface Effect {
  /** What the editor must do. */
  changes: ChangeSet;
  /** Typing that is no longer pending, and was not saved. */
  unplaced: Hunk[];
}

export class Replica {
  private saved = Copy.empty;
  private version = "";
  private run?: string;
  private table = new PieceTable(ChangeSet.empty(0));
  private sent?: Sent;
  /** Where the typing that was last placed by id has met the changes of others. */
  private crossed: Passage[] = [];
  /** The unsent typing puts deleted text back. */
  private hasUndo = false;
  private nextId: string;
  private readonly inheritedId?: string;
  private takeBacks: number;
  private sharedAt?: number;
  private shownText = Copy.empty.text;
  /** Recent versions, and what changed after each. */
  private trail: { version: string; text: Text; step: Step }[] = [];

  /** It is empty until the first `reset`, which places a closed tab's draft if it has `inherited` one. */
  constructor(private inherited?: Draft) {
    this.sent = inherited?.sent;
    this.sharedAt = inherited?.at;
    this.inheritedId = inherited?.nextId;
    this.nextId = inherited?.nextId ?? `${freshId()}-0`;
    this.takeBacks = inherited?.takeBacks ?? 0;
  }

  get shown(): Text {
    return this.shownText;
  }

  get isSaved(): boolean {
    return !this.inherited && !this.sent && this.unsent.empty;
  }

  /** The edit that may or may not be on the peer's disk. */
  get unanswered(): Sent | undefined {
    return this.sent;
  }

  /** From when on another tab may have sent the pending typing. */
  get sharedSince(): number | undefined {
    return this.sharedAt;
  }

  /** The first id that the tab whose draft this was may have used after it stored that. */
  get idAfterDraft(): { id: string; run?: string } | undefined {
    return this.inherited && { id: this.inherited.nextId, run: this.inherited.run };
  }

  /** Whether the tab whose draft this was may have used its ids already. */
  get hasInheritedIds(): boolean {
    return this.inheritedId !== undefined && this.stillCountsFrom(this.inheritedId);
  }

  /** How many places the pending typing has, and how much text. */
  get size(): { places: number; units: number } {
    const size = { places: 0, units: 0 };
    for (const part of [this.sentChanges, this.unsent]) {
      part.iterChangedRanges((_from, _to, from, to) => (size.places++, (size.units += to - from)));
    }
    return size;
  }

  /** Whether its ids go on from this one. They do until it gives up its pending typing. */
  stillCountsFrom(id: string): boolean {
    return this.nextId.startsWith(id.replace(/\d+$/, ""));
  }

  /** All the pending typing, if `typed` would delete any of it. That leaves nothing to send, and nothing to list. */
  takenBackBy(typed: ChangeSet): Hunk[] {
    return deletesFrom(this.pending, typed) ? this.hunks() : [];
  }

  /** Whether a key has deleted pending typing since an earlier draft was made. */
  hasTakenBackSince({ takeBacks = 0 }: Pick<Draft, "takeBacks">): boolean {
    return this.takeBacks > takeBacks;
  }

  /** Whether `typed` would delete any of the peer's text. */
  losesSavedTextBy(typed: ChangeSet): boolean {
    const { pending } = this;
    return deletedUnits(pending.compose(typed)) > deletedUnits(pending);
  }

  type(typed: ChangeSet, putsBack = false): void {
    this.hasUndo = putsBack || (this.hasUndo && !this.unsent.empty);
    const changes = inWholeCharacters(this.shown, typed);
    if (deletedUnits(changes) > 0 && deletesFrom(this.pending, changes)) this.takeBacks++;
    this.table.type(changes);
    this.show(changes);
  }

  /** The next edit to send, if there is one and the last is answered. */
  next(now: number): Edit | undefined {
    if (this.sent || this.unsent.empty) return undefined;
    const [batch, rest] = splitOffBatch(this.saved.text, this.unsent);
    // Woven anew from just what the peer will be told.
    this.table = new PieceTable(batch, rest);
    if (batch.empty) return undefined;
    const request: Edit = { id: this.nextId, base: this.version, patches: toPatches(this.saved.text, batch) };
    if (this.crossed.length > 0 && rest.empty) request.passages = this.crossed.splice(0);
    if (this.hasUndo) request.undo = true;
    this.sent = { request, at: now };
    this.nextId = this.nextId.replace(/\d+$/, (count) => `${Number(count) + 1}`);
    return request;
  }

  /** If not, a `reset` is needed. A copy that was replaced may have moved text, which patches cannot say. */
  canReceive(change: Change): boolean {
    return (
      this.isOwn(change) || ((this.isSaved || change.ids !== null) && change.patches.length <= MOST_PATCHES_CARRIED)
    );
  }

  receive(change: Change): Effect {
    const steps = fromPatches(this.saved.text, change.patches);
    const changes = composeAll(steps);
    const copy = this.saved.apply(changes, change.runs.map(parseSpan));
    const isOwn = this.isOwn(change) && (rangesOf(changes) === rangesOf(this.sentChanges) || !this.isUndeletedIn(copy));
    const effect = isOwn ? this.settle(copy, changes, change.ids!) : this.carry(steps, changes);
    this.moveTo(copy, change.version, { changes, author: change.author });
    this.show(effect.changes);
    return effect;
  }

  /** What to ask the peer about before a `reset`, to tell text that it has deleted from text that it lacks. */
  expected(): string[] {
    return newestNamed(this.hunks()).map(formatSpan);
  }

  /** Whether the edit that was saved under the sent one's id is some other, or may be, as far as `text` shows. */
  isAnothers(text: Watched, savedAs: string): boolean {
    if (!this.sent) return false;
    const [copy, all] = [Copy.of(text), parseSpan(savedAs)];
    const [ids, meant] = [idsOfText(this.sent.request, all), [...insertedBy(this.sent.request.patches)]];
    const differs = ({ from, to, skipped }: Range & { skipped: number }) => {
      const offsets = copy.offsets({ from, to });
      return copy.text.sliceString(offsets.from, offsets.to) !== meant.slice(skipped, skipped + to - from).join("");
    };
    const found = copy.runs.find(ids);
    // The sent edit was made on `saved`, so its text cannot be there. And the ids of its deletes name no characters.
    const hasOtherText = this.saved.runs.find(all).length > 0 || lengthOf(copy.runs.find(all)) > lengthOf(found);
    return ids.length > all.length || hasOtherText || found.some(differs) || this.isUndeletedIn(copy);
  }

  /** Takes the whole text, after a gap in which changes were missed. A sent edit must have its `answer`. */
  reset(text: Watched, answer: Answer = "rejected", earlier: Hunk[] = []): Effect {
    const copy = Copy.of(text);
    const incomplete = new Set(text.lacks?.map((ids) => parseSpan(ids).stream));
    const effect = this.rebase(copy, answer, incomplete, earlier);
    this.trail = [];
    this.sharedAt = undefined;
    [this.saved, this.version, this.run] = [copy, text.version, text.run];
    this.show(effect.changes);
    return effect;
  }

  /** Takes all the pending typing out of the editor, because the peer will not have it, or `mayBeSaved` already. */
  giveUp(mayBeSaved = false): Effect {
    const unplaced = [...this.hunks(), ...(mayBeSaved ? this.deletesOfSent() : [])];
    const effect = { changes: this.pending.invert(this.saved.text), unplaced };
    this.table = new PieceTable(ChangeSet.empty(this.saved.text.length));
    this.sent = this.inherited = this.sharedAt = undefined;
    this.crossed = [];
    this.nextId = `${freshId()}-0`;
    this.show(effect.changes);
    return effect;
  }

  hunks(): Hunk[] {
    return this.inherited?.hunks ?? describe(this.saved, this.pending);
  }

  /** The same, but one that has this offset of the editor inside it ends there. */
  hunksUpTo(cursor: number): Hunk[] {
    const ends: (number | undefined)[] = [];
    this.pending.iterChangedRanges((_from, _to, from, to) =>
      ends.push(from <= cursor && cursor < to ? cursor - from : undefined),
    );
    return this.hunks().map((hunk, index) => ({ ...hunk, text: hunk.text.slice(0, ends[index]) }));
  }

  draft(now = 0): Draft {
    if (this.inherited) return this.inherited;
    const rest = this.unsent.empty ? [] : describe(this.saved.apply(this.sentChanges, standIns("sent")), this.unsent);
    return {
      hunks: this.hunks(),
      sent: this.sent && { ...this.sent, rest },
      nextId: this.nextId,
      takeBacks: this.takeBacks,
      at: this.sharedAt ?? now,
      run: this.run,
    };
  }

  /** From the first to the last of these characters that the peer's text still has, in the editor's offsets. */
  locate(ids: Span[]): Range | undefined {
    const found = ids.flatMap((span) => this.saved.runs.find(span)).sort((a, b) => a.from - b.from);
    if (found.length === 0) return undefined;
    const { from, to } = this.saved.offsets({ from: found[0].from, to: found.at(-1)!.to });
    const start = this.pending.mapPos(from, 1);
    return { from: start, to: Math.max(start, this.pending.mapPos(to, -1)) };
  }

  /** A recent version's text, and the steps from there to what the editor shows, of which the last is by `me`. */
  since(version: string, me: string): { text: Text; steps: Step[] } | undefined {
    const trail = [
      ...this.trail,
      { version: this.version, text: this.saved.text, step: { changes: this.pending, author: me } },
    ];
    const start = trail.findLastIndex((entry) => entry.version === version);
    return start < 0 ? undefined : { text: trail[start].text, steps: trail.slice(start).map(({ step }) => step) };
  }

  private get pending(): ChangeSet {
    return this.table.between(SAVED, SHOWN);
  }

  private get sentChanges(): ChangeSet {
    return this.table.between(SAVED, SENT);
  }

  private get unsent(): ChangeSet {
    return this.table.between(SENT, SHOWN);
  }

  /** These cancel out of `hunks`, but still have to be made if the sent edit was saved. */
  private deletesOfSent(): Hunk[] {
    const rest = this.draft().sent?.rest ?? [];
    const isOfSent = ({ deletes }: Hunk) => deletes.some(({ stream }) => stream === "sent");
    return rest.filter(isOfSent).map((hunk) => ({ ...hunk, text: "" }));
  }

  /** The id alone is not enough: a tab that took this one for dead may have used it too. */
  private isOwn({ id, patches }: Change): boolean {
    return id === this.sent?.request.id && insertedBy(patches) === insertedBy(this.sent.request.patches);
  }

  /** Whether `copy` still has some of what the sent edit deletes. */
  private isUndeletedIn(copy: Copy): boolean {
    const undeleted = (hunks: Hunk[]) =>
      lengthOf(hunks.flatMap(({ deletes }) => deletes.flatMap((span) => copy.runs.find(span))));
    const { hunks, sent } = this.draft();
    return undeleted(hunks) > undeleted(sent!.rest);
  }

  /** Step by step, as the peer does: their sum does not say which side of a deletion an insert was made on. */
  private carry(steps: ChangeSet[], sum: ChangeSet): Effect {
    if (!this.isSaved) return { changes: composeAll(steps.map((step) => this.table.receive(step))), unplaced: [] };
    this.table = new PieceTable(ChangeSet.empty(sum.newLength));
    return { changes: sum, unplaced: [] };
  }

  /** `changes` is what the peer made of the sent edit. If that is not what this tab expected, the peer is right. */
  private settle(copy: Copy, changes: ChangeSet, ids: string): Effect {
    if (rangesOf(changes) !== rangesOf(this.sentChanges)) return this.rebase(copy, { savedAs: ids });
    this.table = new PieceTable(ChangeSet.empty(copy.text.length), this.unsent);
    this.sent = undefined;
    return { changes: ChangeSet.empty(this.shown.length), unplaced: [] };
  }

  /** Places what is still to be saved in `copy`, by id. */
  private rebase(copy: Copy, answer: Answer, incomplete = new Set<string>(), earlier: Hunk[] = []): Effect {
    const draft = this.draft();
    let [base, typing, hunks] = [this.saved, this.pending, draft.hunks];
    if (draft.sent && typeof answer === "object") {
      const ids = idsOfText(draft.sent.request, parseSpan(answer.savedAs));
      [base, typing, hunks] = [base.apply(this.sentChanges, [ids]), this.unsent, identify(draft.sent.rest, ids)];
    }
    // An id that was skipped has no receipt, so whoever goes on with an older draft would save it a second time.
    if (draft.sent && answer === "rejected") this.nextId = draft.sent.request.id;
    if (draft.sent?.request.undo && answer === "rejected") this.hasUndo = true;
    const { changes, ids, unplaced } = place(copy, hunks, answer === "forgotten", incomplete, earlier);
    const placed = earlier.length > 0 ? new Set<Hunk>() : new Set(hunks);
    for (const hunk of unplaced) placed.delete(hunk);
    // Typing that is placed a second time no longer shows what it crossed the first time.
    const untold = [...((answer === "rejected" && draft.sent?.request.passages) || []), ...this.crossed];
    this.crossed = placed.size > 0 ? withEarlier(copy, crossedPassages(copy, [...placed]), untold) : [];
    if (answer === "forgotten") unplaced.push(...this.deletesOfSent());
    this.table = new PieceTable(ChangeSet.empty(copy.text.length), changes);
    this.sent = this.inherited = undefined;
    return { changes: base.apply(typing, standIns("typed")).changesTo(copy.apply(changes, ids)), unplaced };
  }

  private show(changes: ChangeSet): void {
    this.shownText = changes.apply(this.shownText);
  }

  private moveTo(copy: Copy, version: string, step: Step): void {
    this.trail.push({ version: this.version, text: this.saved.text, step });
    if (this.trail.length > TRAIL_LENGTH) this.trail.shift();
    [this.saved, this.version] = [copy, version];
  }
}

/** See `toPatches`. */
function idsOfText({ patches }: Edit, all: Span): Span {
  const length = countCodePoints(insertedBy(patches));
  return { stream: all.stream, counter: all.counter + all.length - length, length };
}

/** Whether `later` deletes any of the text that `earlier` inserted. */
function deletesFrom(earlier: ChangeSet, later: ChangeSet): boolean {
  const inserted = (changes: ChangeSet) => {
    let units = 0;
    changes.iterChangedRanges((_from, _to, from, to) => (units += to - from));
    return units;
  };
  return inserted(earlier.compose(later)) < inserted(earlier) + inserted(later);
}

function deletedUnits(changes: ChangeSet): number {
  let units = 0;
  changes.iterChangedRanges((from, to) => (units += to - from));
  return units;
}

function rangesOf(changes: ChangeSet): string {
  const ends: number[] = [];
  changes.iterChangedRanges((...range) => ends.push(range[0], range[1], range[3]));
  return ends.join();
}
