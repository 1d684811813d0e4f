// A named caret wherever a colleague is typing. It is drawn from their edits, so nothing more crosses the link.
// The carets lie in a layer above the text, where they can neither move a letter nor disturb an input method.

import { EditorSelection, StateEffect, StateField } from "@codemirror/state";
import { layer, type LayerMarker, RectangleMarker, ViewPlugin } from "@codemirror/view";
import { status } from "../peer/status";
import { hue, writtenBy } from "./authors";

const SHOWN_MS = 8000;
const MOST_CARETS = 12;
/** Nearer than this to the right edge, a name hangs to the left. */
const ROOM_PX = 130;

interface Caret {
  name: string;
  offset: number;
  until: number;
}

const expire = StateEffect.define<null>();

/** The one that has rested longest is first. */
const carets = StateField.define<Caret[]>({
  create: () => [],
  update(old, transaction) {
    if (transaction.effects.some((it) => it.is(expire))) return old.filter(({ until }) => until > performance.now());
    const name = transaction.annotation(writtenBy);
    const isColleague = !!name && name !== status.peek()?.name;
    if (!transaction.docChanged || (old.length === 0 && !isColleague)) return old;
    const others = old.filter((it) => it.name !== name);
    const moved = others.map((it) => ({ ...it, offset: transaction.changes.mapPos(it.offset) }));
    if (!isColleague) return moved;
    let offset = 0;
    transaction.changes.iterChangedRanges((_from, _to, _start, end) => (offset = end));
    return [...moved, { name, offset, until: performance.now() + SHOWN_MS }].slice(-MOST_CARETS);
  },
});

class NamedMarker implements LayerMarker {
  constructor(
    readonly name: string,
    readonly place: RectangleMarker,
    readonly hangsLeft: boolean,
  ) {}

  eq(other: NamedMarker): boolean {
    return other.name === this.name && other.place.eq(this.place) && other.hangsLeft === this.hangsLeft;
  }

  draw(): HTMLElement {
    const element = this.place.draw();
    const number = [...this.name].reduce((sum, letter) => (sum * 31 + letter.codePointAt(0)!) % 1009, 0);
    element.style.setProperty("--hue", String(hue(number)));
    element.classList.toggle("hangs-left", this.hangsLeft);
    element.dataset.name = this.name;
    return element;
  }
}

const drawn = layer({
  above: true,
  update: ({ state, startState, viewportChanged }) =>
    state.field(carets) !== startState.field(carets) || (viewportChanged && state.field(carets).length > 0),
  markers: (view) =>
    view.state
      .field(carets)
      .filter(({ offset }) => view.viewport.from <= offset && offset <= view.viewport.to)
      .flatMap(({ name, offset }) =>
        RectangleMarker.forRange(view, "colleague", EditorSelection.cursor(offset, -1)).map(
          (place) => new NamedMarker(name, place, place.left > view.scrollDOM.clientWidth - ROOM_PX),
        ),
      ),
});

const expiring = ViewPlugin.define((view) => {
  const timer = setInterval(() => {
    if (view.state.field(carets)[0]?.until <= performance.now()) view.dispatch({ effects: expire.of(null) });
  }, 1000);
  return { destroy: () => clearInterval(timer) };
});

export const colleaguesCarets = [carets, drawn, expiring];
