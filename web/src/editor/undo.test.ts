import { isolateHistory, redo, undo } from "@codemirror/commands";
import { EditorState, Transaction } from "@codemirror/state";
import { expect, test } from "vitest";
import { Chance } from "../../tests/support/chance";
import { setMarks } from "../conflicts/marks";
import { correctionOf, crossedDoubles, fromPeer, ownHistory } from "./undo";

/**
 * A step is "undo", "redo", "conflict|from|to|wording/wording", "settled" or "WHO|from|to|insert", where "key" is the user typing on without
 * a pause. Returns the text, which must also be what the peer was told.
 */
function after(doc: string, steps: string[]): string {
  let state = EditorState.create({ doc, extensions: ownHistory });
  for (const step of steps) {
    const [who, from, to, insert] = step.split("|");
    if (who === "undo" || who === "redo") {
      ({ undo, redo })[who]({
        state,
        dispatch(transaction) {
          const correction = correctionOf(transaction);
          state = (correction?.mending ?? transaction).state;
          expect(`${(correction ?? transaction).changes.apply(transaction.startState.doc)}`).toBe(`${state.doc}`);
        },
      });
      continue;
    }
    const [start, end] = [from, to].map((it) => Math.min(Number(it), state.doc.length));
    if (who === "conflict" || who === "settled") {
      state = state.update({
        effects: setMarks.of(from ? [{ from: start, to: end, number: 1, wordings: insert?.split("/") ?? [] }] : []),
      }).state;
      continue;
    }
    const changes = state.changes({ from: start, to: end, insert });
    const annotations = [Transaction.time.of(1000), ...(who === "me" ? [isolateHistory.of("before")] : [])];
    state = state.update(who === "bo" ? fromPeer(changes) : { changes, annotations }).state;
  }
  return state.doc.toString();
}

test.each([
  ["their correction of mine", "me|0|2|55,bo|0|2|60,undo", "60 psi"],
  ["a settlement that replaces the number", "me|0|1|5,bo|1|2|8,bo|0|2|48,undo", "48 psi"],
  ["a settlement that keeps my digit", "me|0|1|,me|0|0|5,bo|1|2|8,bo|1|2|2,undo,undo", "52 psi"],
  ["their correction of one of my keys", "me|0|2|5,me|1|1|5,bo|0|1|6,undo,undo", "65 psi"],
  ["what they typed where I deleted", "me|0|2|,bo|0|0|6,bo|1|1|0,undo", "60 psi"],
  ["their word where I deleted one", "me|0|3|,bo|0|0|60 ,undo", "60 psi"],
  ["their second correction", "me|0|2|5,bo|1|1|0,bo|1|2|1,bo|0|2|60,undo", "60 psi"],
  ["a point that they typed into my number", "me|0|2|55,bo|1|1|.,undo", "5.5 psi"],
  ["a digit that they added to my number", "me|0|2|55,bo|2|2|0,undo", "550 psi"],
  ["decimals that they added to it", "me|0|2|55,bo|2|2|.,bo|3|3|5,undo", "55.5 psi"],
  ["a sign that they put before it", "me|0|2|55,bo|0|0|-,undo", "-55 psi"],
  ["a digit that they put before what I left", "me|1|2|,bo|0|0|1,undo", "14 psi"],
  ["their correction of my last digit", "me|0|2|55,bo|1|2|8,undo", "58 psi"],
  ["a sign before a digit that I kept", "me|1|2|8,bo|0|0|-,undo", "-48 psi"],
  ["as many digits as I had replaced", "me|0|2|55,bo|2|2|00,undo", "5500 psi"],
  ["those digits and a line break", "me|0|2|55,bo|2|2|00\n,undo", "5500\n psi"],
  ["digits behind my two keys", "me|0|2|5,key|1|1|5,bo|2|2|1,bo|3|3|2,undo", "5512 psi"],
  ["digits behind two steps of mine", "me|0|2|5,me|1|1|5,bo|2|2|00,undo,undo", "5500 psi"],
  ["a digit behind the one that I changed", "me|1|2|8,bo|2|2|0,undo", "480 psi"],
  ["the very digit that I had replaced", "me|1|2|8,bo|2|2|5,undo", "485 psi"],
  ["decimals behind a digit that I kept", "me|0|1|5,bo|2|2|.,bo|3|3|5,undo", "55.5 psi"],
  ["a point before my number", "me|0|2|55,bo|0|0|.,undo", ".55 psi"],
  ["a digit behind a number that replaced nothing", "me|6|6| ,me|7|7|55,bo|9|9|0,undo", "45 psi 550"],
  ["their correction of such a number", "me|6|6| 55,bo|8|9|8,undo", "45 psi 58"],
  ["their correction of a number that I lengthened", "me|2|2|0,bo|0|1|6,undo", "650 psi"],
  ["their number behind my space", "me|2|2| ,bo|3|3|60,undo", "45 60 psi"],
  ["the minutes that they gave my hour", "me|0|2|12,bo|2|2|:30,undo", "12:30 psi"],
  ["an ending that they gave my word", "me|3|6|bar,bo|6|6|rel,undo", "45 barrel"],
  ["a start that they gave my word", "me|3|6|бар,bo|3|3|милли,undo", "45 миллибар"],
  ["their negation of my word", "me|6|6| can,bo|10|10|'t,undo", "45 psi can't"],
  ["digits behind what I undid", "me|0|2|55,undo,bo|2|2|00,redo", "4500 psi"],
  ["their number where I undid mine", "me|3|6|,me|3|3|55,undo,bo|3|3|60,redo", "45 60"],
  ["digits after a settlement", "me|0|2|55,bo|2|2|60,conflict|0|4|55/60,bo|2|4|,settled,bo|2|2|00,undo", "5500 psi"],
  ["a rival that is marked late", "me|0|1|,me|0|1|,me|0|0|55,bo|2|2|60,undo,conflict|0|4|55/60,undo,undo", "5560 psi"],
  ["their new sentence", "me|0|3|,bo|0|3|Vent it.,undo", "Vent it."],
  ["their correction of what I undid", "me|0|2|55,undo,bo|0|2|60,redo", "60 psi"],
])("undo and redo put nothing beside %s", (_, steps, text) => {
  for (const more of ["", ",redo", ",redo,redo", ",redo,undo", ",redo,undo,redo"])
    expect(after("45 psi", (steps + more).split(",")), more).toBe(text);
});

test.each([
  ["a change to the next word", "me|0|2|55,bo|3|6|bar,undo", "45 bar"],
  ["a later delete at a place that they have rewritten", "me|0|2|55,bo|0|2|60,me|0|2|,undo", "60 psi"],
  ["later typing there", "me|0|2|55,bo|0|2|60,me|2|2|0,undo", "60 psi"],
  ["a step that is left out", "me|6|6|!,me|0|2|55,bo|0|2|60,undo,undo", "60 psi"],
  ["typing that they have taken back", "me|0|2|,bo|0|0|6,bo|0|1|,undo", "45 psi"],
  ["a line that is appended to a stray key", "me|0|6|c,bo|1|1|Calm\n,undo", "45 psiCalm\n"],
  ["words that they type behind mine", "me|3|6|bar,bo|6|6| ,bo|7|7|n,bo|8|8|o,undo", "45 psi no"],
  ["a full stop behind my word", "me|3|6|bar,bo|6|6|.,undo", "45 psi."],
  ["digits that they have taken back", "me|0|2|55,bo|2|2|00,bo|2|4|,undo", "45 psi"],
  ["their rival number and its undo", "me|0|2|55,bo|2|2|60,conflict|0|4|55/60,settled,bo|2|4|45,undo", "45 psi"],
  ["a rival whose wording comes late", "me|0|2|55,bo|2|2|60,conflict|0|4|55,conflict|0|4|55/60,undo", "4560 psi"],
  ["a line that is appended to a wiped text", "me|0|6|,bo|0|0|Calm\n,undo", "Calm\n45 psi"],
])("undo still works after %s", (_, steps, text) => {
  expect(after("45 psi", steps.split(","))).toBe(text);
});

test("a move is undone whole or not at all", () => {
  let state = EditorState.create({ doc: "45 psi, ", extensions: ownHistory });
  state = state.update({
    changes: [
      { from: 0, to: 2 },
      { from: 8, insert: "45" },
    ],
  }).state;
  state = state.update(fromPeer(state.changes({ from: 0, insert: "60" }))).state;
  undo({ state, dispatch: (it) => (state = (correctionOf(it)?.mending ?? it).state) });
  expect(`${state.doc}`).toBe("60 psi, 45");
});

test("digits that a colleague repeats are no crossed undo, if the user has undone nothing", () => {
  let state = EditorState.create({ doc: "100", extensions: ownHistory });
  state = state.update({ changes: { from: 1, to: 3 } }).state.update({ changes: { from: 1, insert: "00" } }).state;
  state = state.update(fromPeer(state.changes({ from: 3, insert: "k" }))).state;
  expect(
    crossedDoubles(
      state.update(
        fromPeer(
          state.changes([
            { from: 1, insert: "00" },
            { from: 3, to: 4 },
          ]),
        ),
      ),
    ),
  ).toEqual([]);
});

test("whatever undo leaves out, the peer is told what the editor shows", () => {
  for (let seed = 0; seed < 5000; seed++) {
    const chance = new Chance(seed);
    const steps = Array.from({ length: 14 }, () => {
      const from = chance.below(10);
      const edit = [from, from + chance.below(3), chance.pick(["", "", "4", "45", " x", "\n"])];
      return [chance.pick(["me", "me", "bo", "undo", "undo", "redo"]), ...edit].join("|");
    });
    after("45 psi\nice", steps);
  }
});

test("undo and redo leave out nothing of what a lone writer did", () => {
  const doc = "45.5 psi\nice";
  for (let seed = 0; seed < 3000; seed++) {
    const chance = new Chance(seed);
    const steps = Array.from({ length: 10 }, () => {
      const from = chance.below(6);
      const insert = chance.pick(["", "", ..."45.-,':a 氷\n", "𝒜", "x".repeat(20)]);
      return [chance.pick(["me", "key", "key", "key", "undo"]), from, from + chance.below(2), insert].join("|");
    }).concat("me|0|0|!");
    const undone = [...steps, ...Array(11).fill("undo")];
    expect(after(doc, undone), `seed ${seed}`).toBe(doc);
    expect(after(doc, [...undone, ...Array(11).fill("redo")]), `seed ${seed}`).toBe(after(doc, steps));
  }
});

const LONG = "7".repeat(50);

test.each([
  ["under the mark of another conflict", "45 psi", "conflict|0|6,me|0|2|55,bo|2|2|00", "5500 psi"],
  ["under an earlier mark of its own", "45 psi", "conflict|0|2,me|0|2|55,bo|2|2|00", "5500 psi"],
  ["that a wider mark has come over", "45 psi", "me|0|2|55,bo|2|2|00,conflict|0|8|5500 psi/45 bar", "5500 psi"],
  ["that an older conflict comes to mark", "45 psi", "me|0|2|55,bo|2|2|00,conflict|0|8|55 psi/45 bar", "5500 psi"],
  ["whose new end is in a wording by chance", "45 psi", "me|0|2|55,bo|2|2|00,conflict|0|8|55 psi/100 psi", "5500 psi"],
  ["whose mark lacks a wording so far", "45 psi", "me|0|2|55,bo|2|2|00,conflict|0|8|55 psi", "5500 psi"],
  ["of letters under a mark", "45 psi", "conflict|0|6,me|3|6|bar,bo|6|6|rel", "45 barrel"],
  ["of over 40 characters", `a${LONG}`, "me|51|51|b,key|52|52|c,bo|53|53|d", `a${LONG}bcd`],
  ["that they have made that long", "45 psi", `me|3|6|bar,bo|6|6|${"l".repeat(50)}`, `45 bar${"l".repeat(50)}`],
  ["in Chinese", "还有三桶", "me|2|3|五,bo|3|3|十", "还有五十桶"],
  ["in Japanese, at its start", "残り三本", "me|2|3|五,bo|2|2|十", "残り十五本"],
  ["in Thai", "มีถัง", "me|2|2|ห้า,bo|5|5|สิบ", "มีห้าสิบถัง"],
])("undo leaves a lengthened word alone, also one %s", (_, doc, steps, text) => {
  for (const more of ["", ",redo", ",redo,undo"])
    expect(after(doc, `${steps},undo${more}`.split(",")), more).toBe(text);
});

test.each([
  ["a change elsewhere in a sentence without spaces", "还有三桶燃油", "me|2|3|五,bo|6|6|了", "还有三桶燃油了"],
  ["their words on my line, whose break stays", "", "me|0|0|Fog\n,bo|4|4|Ice\n,bo|3|3| at noon", " at noon\nIce\n"],
  ["a sentence that they began behind mine", "", "me|0|0|Plane at noon,bo|13|13|Boat is in", "Boat is in"],
  ["one that they began before mine", "", "me|0|0|Plane at noon,bo|0|0|In the water", "In the water"],
])("undo still works after %s", (_, doc, steps, text) => {
  expect(after(doc, `${steps},undo`.split(","))).toBe(text);
});

test("undo gets past a rival's undo, whenever the mark goes meanwhile", () => {
  const theirs = ["bo|3|4|", "bo|2|3|", "bo|2|2|5", "bo|2|2|4"];
  for (let goes = 0; goes <= theirs.length; goes++) {
    const steps = ["me|0|2|55", "bo|2|2|60", "conflict|0|4|55/60", ...theirs.toSpliced(goes, 0, "settled"), "undo"];
    expect(after("45 psi", steps), `${steps}`).toBe("45 psi");
  }
});

test.each([
  ["its end", "me|0|0|Clear to land.,bo|0|8|Soft; do not", "Soft; do not land."],
  ["its start", "me|0|0|Do land here.,bo|3|13|not.", "Do not."],
  ["a word that was a step of its own", "me|0|0|Clear to,me|8|8| land.,bo|0|8|Do not,undo", "Do not land."],
  ["both its ends", "me|0|0|Take the red sled.,bo|9|12|blue", "Take the blue sled."],
  ["that one alone", "me|0|0|Fog. Clear to land. Out.\nEnd,bo|5|13|Do not", "Do not land. "],
  ["two, but not the line between", "me|0|0|A b\nC d\nE f,bo|10|11|g,bo|0|1|H", "H b\nE g"],
])("of a sentence that a colleague has reworded, undo leaves %s", (_, list, text) => {
  const steps = list.split(",");
  const before = after(
    "",
    steps.filter((it) => it !== "undo"),
  );
  expect(after("", [...steps, "undo"])).toBe(text);
  expect(after("", [...steps, "undo", "redo", "redo"])).toBe(before);
  expect(after("", [...steps, "undo", "redo", "undo"])).toBe(text);
});

test("a redo does not double the line break that its undo has left", () => {
  expect(after("", ["me|0|0|Fog\n", "bo|0|0|Ice. ", "undo", "redo"])).toBe("Ice. Fog\n");
});

test.each([
  ["deleted", "bo|0|6|", "Drain it.\n"],
  ["deleted key by key", "bo|4|5|,bo|3|4|,bo|2|3|,bo|1|2|,bo|0|1|,bo|0|1|", "Drain it.\n"],
  ["moved", "bo|0|6|,bo|10|10|vent.\n", "Drain it.\nvent.\n"],
  ["left alone", "bo|6|16|", "Never vent.\n"],
])("undo puts a word into no other line if its own was %s", (_, steps, text) => {
  expect(after("Never vent.\nDrain it.\n", `me|0|6|,${steps},undo`.split(","))).toBe(text);
});

const STEPS = "Do not open it.\nDrain it. Stow it.\nLock up";

test.each([
  ["moved", "me|0|7|,bo|0|9|,bo|19|19|open it.\n", "Drain it. Stow it.\nopen it.\nLock up"],
  ["deleted", "me|3|7|,bo|0|12|", "Drain it. Stow it.\nLock up"],
  ["deleted with the break before it", "me|35|40|,bo|34|37|", "Do not open it.\nDrain it. Stow it."],
  ["deleted before its break", "me|3|7|,bo|0|11|,bo|0|1|", "Drain it. Stow it.\nLock up"],
  ["deleted from a longer line", "me|16|22|,bo|16|20|", "Do not open it.\nStow it.\nLock up"],
  ["typed anew with all the rest", "me|16|22|,bo|0|99|,bo|0|0|Open.\nit.\n", "Open.\nit.\n"],
  ["deleted after a delete of two lines' ends", "me|7|22|,bo|0|20|", "Lock up"],
])("a deleted word does not come back once its sentence has been %s", (_, steps, text) => {
  for (const more of ["", ",redo", ",redo,undo"])
    expect(after(STEPS, `${steps},undo${more}`.split(",")), more).toBe(text);
});

test.each([
  ["a word, after the line before it", "me|16|22|,bo|0|16|", "Drain it. Stow it.\nLock up"],
  ["a word, after the next word", "me|0|7|,bo|0|5|", "Do not it.\nDrain it. Stow it.\nLock up"],
  ["a word, after the end of its line", "me|3|7|,bo|3|12|", "Do not Drain it. Stow it.\nLock up"],
  ["a line, after both its neighbours", "me|16|35|,bo|0|99|", "Drain it. Stow it.\n"],
  ["a line, after the next", "me|0|16|,bo|0|19|", "Do not open it.\nLock up"],
  ["a line with the break before it, after the next", "me|15|34|,bo|15|99|", "Do not open it.\nDrain it. Stow it."],
])("undo brings back %s has gone", (_, steps, text) => {
  expect(after(STEPS, `${steps},undo`.split(","))).toBe(text);
});

test("undo brings back a whole sentence, though the next in its line has gone", () => {
  expect(after("Open it. Drain it. Stow it.", ["me|0|9|", "bo|0|10|", "undo"])).toBe("Open it. Stow it.");
});
