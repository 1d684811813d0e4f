// Chooses how much of the unsent typing goes in the next edit, so that no edit is more than the peer takes.

import { ChangeSet, type Text } from "@codemirror/state";
import { wholeStart } from "./positions";

/**
 * After a removal, the peer says of each edit whether it moved. That means most if each edit has one place. More places
 * than this were not typed one by one, but replaced all at once.
 */
const MOST_PLACES_APART = 64;

/** Each takes up to two of the peer's 10,000 patches. */
const MOST_PLACES = 5000;

/** Deleted and inserted together. Even at 20 bytes each, that is within the peer's 8 MiB. */
const MOST_UNITS = 400_000;

interface Place {
  from: number;
  to: number;
  insert: Text;
}

/** Replacements that change nothing, as an undone "replace all" leaves, are in neither part. */
export function splitOffBatch(text: Text, changes: ChangeSet): [batch: ChangeSet, rest: ChangeSet] {
  const places: Place[] = [];
  changes.iterChanges((from, to, _fromAfter, _toAfter, insert) => {
    if (insert.length !== to - from || insert.toString() !== text.sliceString(from, to))
      places.push({ from, to, insert });
  });
  const [batch, rest]: Place[][] = [[], []];
  const mostPlaces = places.length > MOST_PLACES_APART ? MOST_PLACES : 1;
  let [room, shift] = [MOST_UNITS, 0];
  for (const { from, to, insert } of places) {
    if (batch.length === mostPlaces || rest.length > 0) {
      rest.push({ from: from + shift, to: to + shift, insert });
      continue;
    }
    const inserted = wholeStart(insert, Math.min(insert.length, room));
    const end = wholeStart(text, Math.min(to, from + room - inserted));
    batch.push({ from, to: end, insert: insert.slice(0, inserted) });
    room -= inserted + end - from;
    shift += inserted - (end - from);
    if (inserted < insert.length || end < to) {
      rest.push({ from: end + shift, to: to + shift, insert: insert.slice(inserted) });
    }
  }
  return [ChangeSet.of(batch, text.length), ChangeSet.of(rest, text.length + shift)];
}
