#!/usr/bin/env python3
"""Imports that cannot know what another has done. Run from the project's root, after a release build: stopped_imports.py [CASE…]

With CONTROL=1 every case runs without its trigger, and must hold.
"""
import resource

from api import command
from peers import *

TRIGGER = not os.environ.get("CONTROL")
NOTES = "Fuel: 40 drums\nCrew: six\nUse the north ramp\nRadio check at 18:00\n"


def exported(peer, other):
    """The file of a document that both have."""
    peer.write("doc", NOTES)
    until("it spreads", lambda: other.text("doc") == NOTES and peer.status()["confirmed"] and other.status()["confirmed"])
    peer.cli("export", peer.root / "work")
    return peer.root / "work" / "doc"


def import_unnoted(peer, file, text):
    """The edit is saved, but the folder cannot be written just then, so the import fails without noting that."""
    file.write_text(text)
    obstacle = file.parent / ".driftline-bases" / "draft"
    obstacle.mkdir()
    ran = command(peer, "import", file)
    obstacle.rmdir()
    if not ran.returncode or peer.text("doc") != text:
        raise TimeoutError("set-up: an import that is saved and fails")


def expect_a_refusal(peer, file):
    before = peer.text("doc"), file.read_text()
    ran = command(peer, "import", file)
    is_refused = ran.returncode and "cannot tell whether that was saved" in str(ran.stderr)
    expect(is_refused and (peer.text("doc"), file.read_text()) == before,
           f"exit {ran.returncode}, said {ran.stderr!r}, and left {peer.text('doc')!r}")


def after_an_unnoted_import(change):
    """A colleague rewords one of its lines, and its user makes a further `change`. Only the first peer can take that."""
    with fleet("a", "b") as (a, b):
        file, first = exported(a, b), NOTES.replace("40 drums", "38 drums") + "Flight on Monday\n"
        import_unnoted(a, file, first)
        until("it spreads", lambda: b.text("doc") == first)
        b.edit("doc", [6, 2, "12"])
        until("that spreads", lambda: "12" in a.text("doc"))
        file.write_text(change(first))
        if TRIGGER:
            expect_a_refusal(b, file)
        ran = command(a, "import", file)
        return a.text("doc"), f"exit {ran.returncode}, said {ran.stderr!r}, and left {a.text('doc')!r}"


def line_of_an_unnoted_import_is_not_taken_back():
    text, account = after_an_unnoted_import(lambda text: text.replace("Flight on Monday\n", ""))
    expect("Flight" not in text, account)


def line_of_an_unnoted_import_is_doubled():
    text, account = after_an_unnoted_import(lambda text: text + "Bring the mail\n")
    expect(text.count("Flight") == 1, account)


def refused_import_brings_back_a_deleted_line():
    """Its user puts the file back, and a colleague deletes the same line."""
    with fleet("a", "b") as (a, b):
        file, line = exported(a, b), "Use the north ramp\n"
        if TRIGGER:
            file.write_text(NOTES.replace(line, ""))
            resource.prlimit(a.process.pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
            if not command(a, "import", file).returncode:
                raise TimeoutError("set-up: the import was taken")
            file.write_text(NOTES)
        a.stop(signal.SIGKILL)
        if b.text("doc") != NOTES:
            raise TimeoutError("set-up: the refused edit has spread")
        b.edit("doc", [NOTES.index(line), len(line), ""])
        ran = command(b, "import", file)
        expect(line not in b.text("doc"), f"exit {ran.returncode}, said {ran.stderr!r}, and left {b.text('doc')!r}")


def unchanged_file_brings_in_a_rewritten_line(more=""):
    """The edit was saved, and a colleague has rewritten its line since. The file is imported again, on the other peer."""
    with fleet("a", "b") as (a, b):
        file, first, rewritten = exported(a, b), NOTES + "Flight on Monday\n", NOTES + "No aircraft this week\n"
        import_unnoted(a, file, first)
        until("it spreads", lambda: b.text("doc") == first)
        b.edit("doc", [len(NOTES), len("Flight on Monday"), "No aircraft this week"])
        until("that spreads", lambda: a.text("doc") == rewritten)
        file.write_text(first + more)
        ran = command(peer := b if TRIGGER else a, "import", file)
        expect("Flight" not in peer.text("doc"), f"exit {ran.returncode}, said {ran.stderr!r}, and left {peer.text('doc')!r}")


def grown_file_brings_in_a_rewritten_line():
    unchanged_file_brings_in_a_rewritten_line("Bring the mail\n")


def replacement_on_a_cut_off_ship_doubles_lines():
    with fleet("a", "b") as (a, b):
        until("it is confirmed", lambda: b.status()["confirmed"])
        if TRIGGER:
            a.stop()
            until("it is cut off", lambda: b.status()["in_contact"] == 1)
            b.process.send_signal(signal.SIGSTOP)
            a.start()
        a.write("log", "Day 2.\n")
        if TRIGGER:
            a.stop()
            b.process.send_signal(signal.SIGCONT)
        else:
            until("it spreads", lambda: "Day 2" in b.text())
        (b.root / "log").write_text("Day 1.\nDay 2.\n")
        ran = command(b, "import", "--replace", b.root / "log")
        if TRIGGER:
            a.start()
        b.write("log", "End.\n")
        until("they meet", lambda: "End" in a.text() and a.text() == b.text())
        expect(a.text().count("Day 2") == 1, f"exit {ran.returncode}, said {ran.stderr!r}, and left {a.text()!r}")


def documents_are_taken_for_a_peers_folder():
    with fleet("a") as (a,):
        until("it is confirmed", lambda: a.status()["confirmed"])
        for folder in ("radio/", ""):
            for name in ("key" if TRIGGER else "legend", "config.toml", "notes"):
                a.write(folder + name, "One\n")
            a.cli("export", a.root / "work")
            (a.root / "work" / folder / "notes").write_text("One\nTwo\n")
            ran = command(a, "import", a.root / "work")
            expect("Two" in a.text(folder + "notes"), f"exit {ran.returncode}, said {ran.stderr!r}, and left the change out")


if __name__ == "__main__":
    main(line_of_an_unnoted_import_is_not_taken_back, line_of_an_unnoted_import_is_doubled, refused_import_brings_back_a_deleted_line,
         unchanged_file_brings_in_a_rewritten_line, grown_file_brings_in_a_rewritten_line,
         replacement_on_a_cut_off_ship_doubles_lines, documents_are_taken_for_a_peers_folder)
