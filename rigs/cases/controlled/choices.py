"""Two laptops edit whole lines during one outage. No side that can be chosen may touch what only one of them did.

Each control moves one of the edits away from the others.
"""

import time
from collections.abc import Callable

from runner import TRIGGER, case, main, say

# isort: split
from peers import expect
from relayed import Fleet

Edit = Callable[[str], list[list[int | str]]]

STEPS = OIL, FILTER, GREASE, VALVE, HOSE = (
    "Check the oil level daily.\n",
    "Drain the fuel filter.\n",
    "Grease both winch bearings.\n",
    "Open the sea valve to 45 percent.\n",
    "Stow the hose on deck.\n",
)
NEW, OTHER = "Replace the impeller before sailing.\n", "Log the engine hours at noon.\n"
ROWS = "time,wind,dir\n08:00,12,NW\n09:00,14,NW\n10:00,99,W\n11:00,81,SW\n"
ROW = "12:00,20,S\n"


def add(line: str, above: str | None = None) -> Edit:
    return lambda text: [[text.index(above) if above else len(text), 0, line]]


def change(old: str, new: str = "") -> Edit:
    return lambda text: [[text.index(old), len(old), new]]


def move(line: str, above: str) -> Edit:
    return lambda text: change(line)(text) + add(line, above)(text.replace(line, ""))


def judge(edits: list[tuple[str, Edit]], counts: dict[str, int], by_files: bool = False, text: str = "") -> None:
    """The merged text, and the result of each choice, must have these words so often."""
    with Fleet(5) as fleet:
        ada, bo = fleet.found("ada:base bo:ship", "ada")
        ada.write("d.md", text or "".join(STEPS))
        fleet.settle(ada, bo)
        time.sleep(3)
        fleet.split([ada])
        time.sleep(4)
        for name, edit in edits:
            peer, folder = {"ada": ada, "bo": bo}[name], fleet.root / f"{name}-files"
            text = peer.text("d.md")
            if by_files:
                for at, deleted, typed in edit(text):
                    text = text[:at] + typed + text[at + deleted :]
                peer.cli("export", folder)
                (folder / "d.md").write_text(text)
                peer.cli("import", folder)
            else:
                peer.edit("d.md", *edit(text))
            time.sleep(1)
        time.sleep(3)
        fleet.heal()
        fleet.settle(ada, bo)
        time.sleep(5)
        fleet.settle(ada, bo)
        text, conflicts = ada.text("d.md"), ada.call("/v1/conflicts")
        say(repr(text), [it["sides"] for it in conflicts])
        results = [text]
        for it in conflicts:
            head, tail = text[: it["position"]], text[it["position"] + len(it["text"]) :]
            results += [head + side["text"] + tail for side in it["sides"] if not side["partial"]]
        for result in results:
            expect(all(result.count(words) == count for words, count in counts.items()), f"it would read {result!r}")


@case
def choice_undoes_a_corrected_row() -> None:
    gone = "10:00,99,W\n" if TRIGGER else "08:00,12,NW\n"
    edits = [("ada", add(ROW)), ("bo", change(gone)), ("ada", change("81", "18"))]
    judge(edits, {"11:00,18,SW\n": 1, ROW: 1, "\n\n": 0}, True, ROWS)


@case
def choice_undoes_two_edits_and_doubles_a_line() -> None:
    bos = move(VALVE, FILTER) if TRIGGER else change("oil", "water")
    edits = [("ada", change(GREASE)), ("bo", bos), ("ada", change("on deck", "below"))]
    judge(edits, {"below": 1, VALVE: 1, GREASE: 0}, True)


@case
def choice_deletes_a_line_added_further_up() -> None:
    edits = [("ada", change("45", "55")), ("bo", change(VALVE)), ("bo", add(NEW, GREASE if TRIGGER else OIL))]
    judge(edits, {NEW: 1}, True)


@case
def choice_deletes_one_of_two_added_lines() -> None:
    edits = [("ada", add("Wear gloves and goggles.\n", FILTER)), ("bo", add(NEW, HOSE))]
    judge([*edits, ("bo", change(VALVE if TRIGGER else OIL)), ("ada", add(OTHER, HOSE))], {NEW: 1, OTHER: 1})


@case
def choice_swaps_a_new_line_for_a_deleted_one() -> None:
    gone = VALVE if TRIGGER else OIL
    judge([("ada", move(GREASE, FILTER)), ("bo", change(gone)), ("bo", add(NEW, GREASE))], {NEW: 1, gone: 0})


@case
def choice_doubles_a_moved_line() -> None:
    correction = change("45", "55") if TRIGGER else change("fuel", "water")
    judge([("ada", move(VALVE, OIL)), ("bo", correction), ("ada", add(NEW, HOSE))], {NEW: 1, "sea valve": 1})


@case
def choice_deletes_an_appended_row() -> None:
    correction = change("81", "18") if TRIGGER else change("14", "15")
    judge([("ada", add(ROW)), ("bo", correction), ("ada", change("11:00,81,SW\n"))], {ROW: 1}, True, ROWS)


if __name__ == "__main__":
    main()
