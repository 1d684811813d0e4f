#!/usr/bin/env python3
"""Bugs in how `import` merges a file and places its text, on real peers.

Run from the project's root, after a release build: imports.py [--control] [CASE…]
With --control each is run without its trigger, and must hold.
"""
import sys
import time

TRIGGER = "--control" not in sys.argv
sys.argv = [it for it in sys.argv if it != "--control"]

from api import command, merged
from peers import *
from returns import rest, sites


def imports(peer, text):
    (peer.root / peer.name.upper() / "doc").write_text(text)
    return command(peer, "import", peer.root / peer.name.upper())


def apart(base, ours, ashore, is_removed=False):
    """b imports `ours` while it is apart from a, which does `ashore`. Returns the text, and b's reports if it was removed, or else whether it shows a conflict."""
    with sites("a", "b") as (a, b):
        a.write("doc", base)
        rest(a, b)
        for peer in a, b:
            peer.cli("export", peer.root / peer.name.upper())
        b.stop()
        ashore(a)
        if is_removed:
            a.cli("remove", "b")
            rest(a)
        a.stop()
        b.start()
        imports(b, ours)
        a.start()
        until("they agree", lambda: b.status()["reach"] == "everyone" and a.text("doc") == b.text("doc"))
        return a.text("doc"), b.call("/v1/reports") if is_removed else soon(lambda: b.call("/v1/conflicts"), 20)


def report_of_an_import_has_its_words_backwards():
    ours = "never start this pump" if TRIGGER else "never start this old pump"
    _, reports = apart("Note: leave the valve open\n", f"Note: {ours}\n", lambda a: None, is_removed=True)
    expect([it["text"] for it in reports] == [f"Note: {ours}"], f"reported as {[it['text'] for it in reports]}")


def late_edit_takes_the_digit_that_an_import_corrected():
    base, ours = ("Wind NW 5", "Wind SE 7") if TRIGGER else ("Wind NW 15", "Wind SE 17")
    def ashore(a):
        a.write("doc", "Sea calm all day\n")
        a.edit("doc", [len(base), 0, "\nDrums left: 1"])
    text, is_flagged = apart(base + "\n", ours + "\n", ashore)
    is_whole = ours in text.splitlines() and "Drums left: 1" in text and "Sea calm all day" in text
    expect(text == ours + "\nDrums left: 1\nSea calm all day\n" or is_whole and is_flagged, repr(text))


def two_imports_of_a_phrase_interleave():
    ours, theirs = "never start this pump", "always drain both tanks" if TRIGGER else "always drain both fuel tanks"
    text, _ = apart("Note: leave the valve open\n", f"Note: {ours}\n", lambda a: imports(a, f"Note: {theirs}\n"))
    expect(ours in text and theirs in text, repr(text))


JOBS = "- [ ] rope\n- [ ] mast\n- [ ] door\n"


def import_doubles_a_ticked_job():
    with fleet("a") as (a,):
        text, _ = merged(a, JOBS, [[0 if TRIGGER else len(JOBS), 0, "- [ ] sled\n"]], JOBS.replace("[ ] mast", "[x] mast"))
        expect(text.count("mast") == 1, repr(text))


def import_does_not_strike_a_job():
    with fleet("a") as (a,):
        text, _ = merged(a, "# Jobs 5 Jan\n" + JOBS, [[7, 1, "6" if TRIGGER else "5"]], "# Jobs 5 Jan\n" + JOBS.replace("- [ ] mast\n", ""))
        expect("mast" not in text, repr(text))


def import_is_quadratic_beside_a_long_word():
    with fleet("a") as (a,):
        rows, blob = "".join(f"r{n} x\n" for n in range(20_000)), ("AA" if TRIGGER else "A ") * 150_000 + "\nend\n"
        began = time.time()
        merged(a, "top\n" + rows + blob, [[3, 0, " 2"]], "top\n" + blob)
        expect(time.time() - began < 15, f"{time.time() - began:.0f} s")


def import_takes_a_typed_entry_for_last_weeks_file():
    with fleet("a") as (a,):
        entry = "Took 1 drum.\n"
        first = entry if TRIGGER else "Took 2 drums.\n"
        merged(a, "Fuel\n", [[0, 0, ""]], "Fuel\n" + first)
        a.edit("doc", [5, len(first), ""])
        text, _ = merged(a, "", [[5, 0, entry]], "Fuel\n" + entry)
        expect(text.count(entry) == 2, repr(text))


def import_drops_an_entry_in_the_place_of_a_stub():
    with fleet("a") as (a,):
        stub = "(none yet)\n" if TRIGGER else ""
        text, ran = merged(a, "Fuel\n" + stub, [[5, len(stub), "Took 1 drum.\n"]], "Fuel\nTook 1 drum.\n")
        expect(text.count("drum") == 2 or stub and "counts once, so look at line 2" in ran.stderr, repr(text))


def import_drops_an_entry_above_an_empty_last_line():
    with fleet("a") as (a,):
        end = "\n" if TRIGGER else ""
        text, _ = merged(a, "Fuel\n" + end, [[5, 0, "Took 1 drum.\n"]], "Fuel\nTook 1 drum.\n" + end)
        expect(text.count("drum") == 2, repr(text))


main(
    report_of_an_import_has_its_words_backwards,
    late_edit_takes_the_digit_that_an_import_corrected,
    two_imports_of_a_phrase_interleave,
    import_doubles_a_ticked_job,
    import_does_not_strike_a_job,
    import_is_quadratic_beside_a_long_word,
    import_takes_a_typed_entry_for_last_weeks_file,
    import_drops_an_entry_in_the_place_of_a_stub,
    import_drops_an_entry_above_an_empty_last_line,
)
