#!/usr/bin/env python3
"""Where `import` puts added lines, on real peers.

Run from the project's root, after a release build: sections.py [--control] [CASE…]
Every case takes `trigger`. With --control each is run without its trigger, and must hold.
"""
import functools
import sys

from api import is_silent, merged
from peers import expect, fleet, main

BASE = "## Generator\n- Oil low\n- Belt worn\n- Filter due\n\n## Boat\n- Hull sound\n"


def check(text, ran, line, heading):
    above = [it for it in text[:text.index(line)].splitlines() if it.startswith("#")][-1:]
    expect(above == [heading] or not is_silent(ran), f"{line!r} stands under {above}, with no warning: {text!r}")


def import_adds_to_a_colleagues_entry(trigger=True):
    """The file adds a line to the last section. A colleague has begun a new one, as F2 does."""
    with fleet("a") as (a,):
        entry = "## Crane\n- Passed inspection\n"
        theirs = [len(BASE), 0, "\n" + entry] if trigger else [0, 0, entry + "\n"]
        check(*merged(a, BASE, [theirs], BASE + "- DO NOT USE\n"), "- DO NOT USE", "## Boat")


def import_adds_to_a_section_that_has_moved(trigger=True):
    """The same, but the colleague has put the last section first. As a control the line goes into its middle, which warns."""
    with fleet("a") as (a,):
        at = BASE.index("\n## Boat")
        theirs = [[at, len(BASE) - at, ""], [0, 0, BASE[at + 1:] + "\n"]]
        ours = BASE + "- DO NOT USE\n" if trigger else BASE.replace("- Hull", "- DO NOT USE\n- Hull")
        check(*merged(a, BASE, theirs, ours), "- DO NOT USE", "## Boat")


def import_puts_a_colleagues_line_under_its_new_heading(trigger=True):
    with fleet("a") as (a,):
        base = "## Boat\n- Oil low\n## Hut\n- Door shut\n"
        ours = base.replace("## Hut", "## Crane\n- Passed\n## Hut").replace("low", "very low" if trigger else "low")
        text, ran = merged(a, base, [[base.index("## Hut"), 0, "- DO NOT USE\n"]], ours)
        expect(text.index("DO NOT") < text.index("Crane") or not is_silent(ran), repr(text))


def import_puts_its_entry_before_an_earlier_one(trigger=True):
    with fleet("a") as (a,):
        base = "08:00 Mast up\n09:00 Boat is uot\n\n"
        ours = (base[:-1] + "11:00 Boat back\n\n").replace("uot", "out" if trigger else "uot")
        text, ran = merged(a, base, [[len(base) - 1, 0, "10:00 Fog\n"]], ours)
        expect(text.index("10:00") < text.index("11:00") or not is_silent(ran), repr(text))


def import_takes_any_deeper_line_for_a_note(trigger=True):
    """A colleague adds a note, indented by a tab. The file adds an item, indented by spaces."""
    with fleet("a") as (a,):
        text, ran = merged(a, "- Boat\n", [[7, 0, ("\t" if trigger else "  ") + "DO NOT USE\n"]], "- Boat\n  - Dinghy\n")
        expect(text.index("DO NOT") < text.index("Dinghy") or not is_silent(ran), repr(text))


def import_leaves_a_note_whose_item_is_gone(trigger=True):
    """The file adds a note to an item that a colleague has moved to the end."""
    with fleet("a") as (a,):
        base = "- Mast\n- Boat\n- Hut\n- Crane\n"
        theirs = [[len(base), 0, "- Boat\n"], [7, 7, ""]] if trigger else [[len(base), 0, "- Sledge\n"]]
        text, ran = merged(a, base, theirs, base.replace("Boat\n", "Boat\n  DO NOT USE\n"))
        expect("- Boat\n  DO NOT USE" in text or not is_silent(ran), repr(text))


def import_hands_a_note_to_the_item_in_its_place(trigger=True):
    """The file adds a note to an item. A colleague has struck that, and put another in its place."""
    with fleet("a") as (a,):
        base = "- Mast\n- Boat\n- Hut\n"
        theirs = [7, 7, "- Crane\n" if trigger else ""]
        text, ran = merged(a, base, [theirs], base.replace("Boat\n", "Boat\n  DO NOT USE\n"))
        expect("- Boat\n  DO NOT USE" in text or not is_silent(ran), repr(text))


def import_hands_a_note_to_an_item_that_swapped_with_its_own(trigger=True):
    """A colleague adds a note to the last item. The file has swapped that with the first, or as a control has dropped it."""
    with fleet("a") as (a,):
        base = "- Stove\n\n- Hut\n\n- Mast\n"
        ours = "- Mast\n\n- Hut\n\n- Stove\n" if trigger else "- Stove\n\n- Hut\n"
        text, ran = merged(a, base, [[len(base), 0, "  DO NOT USE\n"]], ours)
        expect("- Mast\n  DO NOT USE" in text or not is_silent(ran), repr(text))


def import_fills_in_a_form_whose_name_has_grown(trigger=True):
    with fleet("a") as (a,):
        base = "## Boat\nfuel: ok\noil: ok\n"
        text, ran = merged(a, base, [[3, 0, "Spare "] if trigger else [3, 4, "Crane"]], base.replace("fuel: ok", "fuel: LEAK"))
        expect(not is_silent(ran), repr(text))


def import_fills_in_a_part_of_another_form(trigger=True):
    """A colleague rewords the upper of two headings, or as a control the lower."""
    with fleet("a") as (a,):
        base = "# Boat\n## Engine\nfuel: ok\n"
        text, ran = merged(a, base, [[2, 4, "Crane"] if trigger else [10, 6, "Stove"]], base.replace("ok", "LEAK"))
        expect(not trigger or text == "# Crane\n## Engine\nfuel: LEAK\n", repr(text))
        expect(not is_silent(ran), f"nothing is said of {text!r}")


CASES = [
    import_fills_in_a_part_of_another_form,
    import_hands_a_note_to_the_item_in_its_place, import_hands_a_note_to_an_item_that_swapped_with_its_own,
    import_takes_any_deeper_line_for_a_note, import_leaves_a_note_whose_item_is_gone, import_fills_in_a_form_whose_name_has_grown,
    import_adds_to_a_colleagues_entry, import_adds_to_a_section_that_has_moved,
    import_puts_a_colleagues_line_under_its_new_heading, import_puts_its_entry_before_an_earlier_one,
]

if __name__ == "__main__":
    if "--control" in sys.argv:
        sys.argv.remove("--control")
        CASES = [functools.update_wrapper(functools.partial(case, trigger=False), case) for case in CASES]
    main(*CASES)
