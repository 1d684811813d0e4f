// What everyone did to one document, and the judgement of what became of it. It shares no code with the page.
//
// Every character that a tab types is new to the run, and is its own label. The colleague's are labelled by their ids:
// they are much alike, and where the colleague writes a line again, some are the very same as a tab's were.
// A line end cannot be new to the run, so only one at a time is on its way, and it gives its label to the id that it gets.

import { expect } from "vitest";
import type { LiveMessage } from "../../src/peer/types";

export interface Character {
  value: string;
  label: string;
}

export const isTyped = (value: string) => value > "\x7f";

export function eachId(runs: string[]): string[] {
  return runs.flatMap((run) => {
    const [stream, counter, length] = run.split(":");
    return Array.from({ length: Number(length) }, (_, index) => `${stream}:${Number(counter) + index}`);
  });
}

export class Record {
  readonly written = new Set<string>();
  readonly deleted = new Set<string>();
  /** What an editor showed after each edit. */
  readonly sights: string[][] = [];
  /** Digits 4 to 7 of the ids of the colleague's peer. It takes a new stream whenever it has stood still for a few seconds. */
  colleaguesNumber = "";
  private count = 0;
  /** The labels of the line ends that tabs have typed, and of those that the peer has given an id. */
  private readonly lineEnds: string[] = [];
  private readonly lineEndsById = new Map<string, string>();

  /** One UTF-16 unit long, or two. */
  fresh(units: 1 | 2): string {
    const value = String.fromCodePoint((units === 1 ? 0x4e00 : 0x20000) + this.count++);
    this.written.add(value);
    return value;
  }

  /** Whether each earlier one is known to be saved, or is among the `unsaved`. */
  isReadyForLineEnd(unsaved: string): boolean {
    return this.lineEndsById.size + unsaved.split("\n").length - 1 >= this.lineEnds.length;
  }

  /** Its label. */
  freshLineEnd(): string {
    const label = `line end ${this.lineEnds.length}`;
    this.lineEnds.push(label);
    this.written.add(label);
    return label;
  }

  /** The peer's text once `message` has been heard. */
  follow(text: Character[], message: LiveMessage): Character[] {
    if (message.type !== "text" && message.type !== "change") return text;
    const unlabelled = (values: string) => [...values].map((value) => ({ value, label: "" }));
    const after = message.type === "text" ? unlabelled(message.text) : text.slice();
    for (const [position, count, inserted] of message.type === "change" ? message.patches : []) {
      after.splice(position, count, ...unlabelled(inserted));
    }
    const ids = eachId(message.runs);
    const added = after.filter(({ label }) => label === "");
    expect(ids.length, "the peer names each new character").toBe(added.length);
    added.forEach((character, index) => (character.label = this.label(character.value, ids[index])));
    return after;
  }

  judge(text: Character[], unsaved: string): void {
    const labels = text.map(({ label }) => label);
    const left = [...this.written].filter((label) => !this.deleted.has(label));
    const neverSaved = this.lineEnds.filter((label) => ![...this.lineEndsById.values()].includes(label));
    const listed = [...unsaved].map((value) => (value === "\n" ? (neverSaved.shift() ?? value) : value));
    expect([...labels, ...listed].sort(), "each character that nobody deleted is there, once").toEqual(left.sort());
    const places = new Map(labels.map((label, place) => [label, place]));
    for (const sight of this.sights) {
      const seen = sight.flatMap((label) => places.get(label) ?? []);
      if (seen.every((place, index) => index === 0 || seen[index - 1] < place)) continue;
      const spell = (places: number[]) => places.map((place) => text[place].value).join("");
      const [was, is] = [spell(seen), spell(seen.toSorted((a, b) => a - b))];
      expect.fail(`typing is not between its own neighbours:\n${was}\nbecame\n${is}`);
    }
  }

  private label(value: string, id: string): string {
    if (id.startsWith(this.colleaguesNumber, 4)) return id;
    if (value !== "\n") return value;
    if (!this.lineEndsById.has(id)) this.lineEndsById.set(id, this.lineEnds.at(-1)!);
    return this.lineEndsById.get(id)!;
  }
}
