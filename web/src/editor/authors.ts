// Colours the text by who wrote it. The peer is asked once; after that, each change brings its laptop's name.
// Who wrote it there is known a little later, so the peer is asked again a while after a colleague's change.

import { Annotation, type Range, StateEffect, StateField } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView } from "@codemirror/view";
import { ask, docPath } from "../peer/api";
import { repeat } from "../peer/polling";
import { writer } from "../peer/status";
import type { Authors } from "../peer/types";
import { toOffset } from "../sync/positions";
import type { Step } from "../sync/replica";
import type { Session } from "../sync/session";
import { isHoldingBack } from "./composition";

/** On changes from the peer. Null if it cannot say. */
export const writtenBy = Annotation.define<string | null>();

interface Colouring {
  marks: DecorationSet;
  /** In order of appearance, which gives each its hue. */
  names: string[];
  /** Some text has come without an author, so the peer must be asked again. */
  isIncomplete: boolean;
  /** When a colleague's text last came. */
  heardAt?: number;
}

const ASK_AGAIN_MS = 5000;
/** How long a person's name may take to follow their text. */
const NAME_FOLLOWS_MS = 30_000;

const setColouring = StateEffect.define<Colouring | null>();

/** Steps by the golden angle, so that the first few authors are far apart. */
export function hue(index: number): number {
  return Math.round(215 + index * 137.5) % 360;
}

function markFor(name: string, names: string[]): Decoration {
  if (!names.includes(name)) names.push(name);
  return Decoration.mark({ class: "author", attributes: { title: name, style: `--hue: ${hue(names.indexOf(name))}` } });
}

/** New text splits another author's mark, and joins its own author's: the fewer marks, the less there is to draw. */
function colourInserted(old: Colouring, { changes, author }: Step): Colouring {
  const names = [...old.names];
  let marks = old.marks.map(changes);
  let isIncomplete = old.isIncomplete;
  changes.iterChangedRanges((_fromBefore, _toBefore, from, to) => {
    if (from === to) return;
    isIncomplete ||= author === null;
    const own = author === null ? undefined : markFor(author, names);
    const add: Range<Decoration>[] = [];
    let [ownFrom, ownTo] = [from, to];
    const filter = (start: number, end: number, mark: Decoration) => {
      if (own?.eq(mark)) {
        [ownFrom, ownTo] = [Math.min(ownFrom, start), Math.max(ownTo, end)];
      } else {
        if (start < from) add.push(mark.range(start, Math.min(end, from)));
        if (end > to) add.push(mark.range(Math.max(start, to), end));
      }
      return false;
    };
    marks = marks.update({ filter, filterFrom: from, filterTo: to });
    marks = marks.update({ add: own ? [...add, own.range(ownFrom, ownTo)] : add, sort: true });
  });
  return { ...old, marks, names, isIncomplete };
}

export const authorColours = StateField.define<Colouring | null>({
  create: () => null,
  update(old, transaction) {
    for (const effect of transaction.effects) if (effect.is(setColouring)) return effect.value;
    if (!old || !transaction.docChanged) return old;
    const author = transaction.annotation(writtenBy);
    return colourInserted(author === undefined ? old : { ...old, heardAt: performance.now() }, {
      changes: transaction.changes,
      author: author === undefined ? writer.peek() : author,
    });
  },
  provide: (field) => EditorView.decorations.from(field, (value) => value?.marks ?? Decoration.none),
});

/** Keeps the text coloured, and `onNames` told of the authors, until the function that it returns is called. */
export function showAuthors(view: EditorView, session: Session, onNames: (names: string[]) => void): () => void {
  let isShown = true;
  let askedAt = 0;
  const stop = repeat(async () => {
    const { isIncomplete = true, heardAt = -Infinity } = view.state.field(authorColours) ?? {};
    if (isIncomplete || (askedAt < heardAt + NAME_FOLLOWS_MS && performance.now() > askedAt + ASK_AGAIN_MS)) {
      askedAt = performance.now();
      const authors = await ask<Authors>("GET", `${docPath(session.identity!)}/authors`).catch(() => undefined);
      // The text has usually moved on by now. If the answer is ahead of it instead, the next round asks again.
      const since = authors && session.replica.since(authors.version, writer.peek());
      if (!since || !isShown || isHoldingBack.peek()) return;
      const names = [...(view.state.field(authorColours)?.names ?? [])];
      let position = 0;
      const ranges = authors.runs
        .filter(([, length]) => length > 0)
        .map(([name, length]) => {
          const from = toOffset(since.text, position);
          return markFor(name, names).range(from, toOffset(since.text, (position += length)));
        });
      const known = {
        marks: Decoration.set(ranges),
        names,
        isIncomplete: false,
        heardAt: view.state.field(authorColours)?.heardAt,
      };
      view.dispatch({ effects: setColouring.of(since.steps.reduce(colourInserted, known)) });
    }
    onNames(view.state.field(authorColours)?.names ?? []);
  }, 500);
  return () => {
    isShown = false;
    stop();
    view.dispatch({ effects: setColouring.of(null) });
  };
}
