"""Edits and conflicts of some megabytes, on peers that are held to 256 MiB."""

import contextlib
import os
import random
import re
import resource
import threading
import time
from pathlib import Path

from runner import CASES, TRIGGER, case, main, new_id, say

# isort: split
from edits import agree, conflicts, edit, found, go_to_sea, must, new_fleet, prose, rest, text, write
from fleet import path
from laptop import soon
from peers import expect

CASES.clear()
os.environ.pop("RUST_BACKTRACE", None)  # Printing one needs memory.
MIB = 1 << 20
LIMIT = (256 * MIB, 256 * MIB)


def readings(count):
    rng = random.Random(1)
    return "".join(f"{rng.randrange(100, 400) / 10}\n" for _ in range(count))


def corrected(words, places, column):
    """With a 9 in that column of so many lines."""
    rows = words.splitlines(True)
    step = len(rows) // places
    return "".join(f"{row[:column]}9{row[column + 1 :]}" if at % step == 5 else row for at, row in enumerate(rows))


@contextlib.contextmanager
def small_peers(layout, scale=10):
    with new_fleet(scale=scale) as fleet:
        for site in "ABC":
            fleet.link(site, 1_000_000, 0, 0)
        peers = found(fleet, layout)
        for peer in peers:
            resource.prlimit(peer.pid, resource.RLIMIT_DATA, LIMIT)
        yield fleet, *peers


def is_dead(peer):
    return peer.process.poll() is not None


def expect_to_survive(peer, where, body):
    began = time.time()
    code, _ = peer.call(where, body, timeout=170)
    took = time.time() - began
    expect(not soon(lambda: is_dead(peer), 2), f"{peer.name} died of {where}")
    peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{peer.pid}/status").read_text())[1]) >> 10
    say(f"{where} took {took:.1f} s, and the peak is {peak} MiB")
    expect(code == 200, f"{peer.name} answered {where} with {code}")


def expect_to_survive_edit(peer, *patches):
    expect_to_survive(peer, path("d") + "/edits", {"id": new_id(), "patches": patches})


def expect_to_survive_replacement(peer, length, new):
    expect_to_survive_edit(peer, *([[0, length, new]] if TRIGGER else [[0, length, ""], [0, 0, new]]))


def replace_apart(fleet, peers, words):
    """Each of the first two types a corrected copy in the place of the text. In the control, only the first does."""
    write(peers[0], "d", words)
    rest(*peers)
    go_to_sea(fleet, peers[1])
    for column, peer in enumerate(peers[: 2 if TRIGGER else 1]):
        edit(peer, "d", [0, len(words), ""], [0, 0, corrected(words, 10, column)])
    fleet.heal()


def slowest_save_beside(peer, work):
    """Of a line to another document, in seconds."""
    thread, slowest = threading.Thread(target=work), 0.0
    thread.start()
    while thread.is_alive():
        began = time.time()
        must(peer, path("other") + "/append", {"id": new_id(), "text": "x\n"})
        slowest = max(slowest, time.time() - began)
        time.sleep(0.05)
    return slowest


@case
def paste_over_a_column_of_readings_kills_the_peer():
    """7 MB of readings are replaced by a corrected copy. Control: as a delete and an insert."""
    with small_peers("ada:A", scale=1) as (_, ada):
        old = readings(1_400_000)
        write(ada, "d", old)
        expect_to_survive_replacement(ada, len(old), f"0.0\n{old[5:-5]}0.0\n")


@case
def select_all_and_a_key_kills_the_peer():
    """All of a log of 20 MB is selected, and one key is typed. Control: as a delete and an insert."""
    with small_peers("ada:A", scale=1) as (_, ada):
        part = readings(1_000_000)
        for _ in range(4):
            write(ada, "d", part)
        expect_to_survive_replacement(ada, 4 * len(part), "x")


@case
def two_replacements_of_a_large_text_kill_the_peer():
    """Apart, two peers each replace 7.5 MB. No request follows. Control: only one does."""
    with small_peers("ada:A bo:B") as (fleet, *peers):
        replace_apart(fleet, peers, readings(1_500_000))
        expect(not soon(lambda: any(map(is_dead, peers)), 70), "a peer died when they met")


@case
def deleting_a_wide_conflict_kills_the_peer():
    """Apart, two peers import a first file of 7 MB under one name. Then one deletes the text.

    Control: one imports both.
    """
    with small_peers("ada:A bo:B") as (fleet, ada, bo):
        texts = [prose(7 * MIB), prose(7 * MIB)]
        go_to_sea(fleet, bo)
        for peer, words in zip([ada, bo], texts if TRIGGER else ["".join(texts)], strict=False):
            folder = fleet.root / f"files-{peer.name}"
            folder.mkdir()
            (folder / "d").write_text(words)
            peer.cli("import", folder, "--force")
        fleet.heal()
        rest(ada, bo)
        fleet.sleep(1)
        expect_to_survive_edit(ada, [0, len(agree("d", ada, bo)), ""])


@case
def settling_a_wide_conflict_kills_the_peer():
    """Two replacements of 7.5 MB are one conflict, which is previewed and settled. Control: only one replaces."""
    with small_peers("ada:A bo:B") as (fleet, ada, bo):
        old = readings(1_500_000)
        replace_apart(fleet, [ada, bo], old)
        rest(ada, bo, seconds=150)
        fleet.sleep(1)
        listed, wording = conflicts(ada), corrected(old, 10, 0)
        expect(len(listed) == TRIGGER, f"there are {len(listed)} conflicts")
        for conflict in listed:
            for deed in ("preview", "settle"):
                expect_to_survive(ada, f"/v1/conflicts/{conflict['id']}/{deed}", {"text": wording})
        expect(text(ada, "d") == wording, "the text is not the wording")


@case
def listing_a_conflict_of_three_sides_kills_the_peer():
    """Apart, three peers each replace 7.5 MB. Then the conflicts are listed. Control: only one replaces."""
    with small_peers("ada:A bo:B cy:C") as (fleet, *peers):
        old = readings(1_500_000)
        write(peers[0], "d", old)
        rest(*peers)
        fleet.split([peers[1]], [peers[2]])
        fleet.sleep(2)
        for column, peer in enumerate(peers[: 3 if TRIGGER else 1]):
            edit(peer, "d", [0, len(old), ""], [0, 0, corrected(old, 10, column)])
        fleet.heal()
        rest(*peers, seconds=150)
        fleet.sleep(1)
        expect_to_survive(peers[0], "/v1/conflicts", None)


@case
def two_equal_restores_double_a_large_text():
    """A text of 5 MB is wiped. Apart, two peers restore the same version. Control: it is short."""
    with small_peers("ada:A bo:B", scale=20) as (fleet, *peers):
        words = prose(5_000_000 if TRIGGER else 3000)
        write(peers[0], "d", words)
        rest(*peers)
        versions = [must(peer, path("d") + "/versions?limit=1")[0]["id"] for peer in peers]
        edit(peers[0], "d", [0, len(words), ""])
        rest(*peers)
        go_to_sea(fleet, peers[1])
        for peer, version in zip(peers, versions, strict=True):
            must(peer, path("d") + "/restore", {"id": new_id(), "version": version})
        fleet.heal()
        rest(*peers)
        fleet.sleep(15)
        merged = agree("d", *peers)
        expect(merged == words, f"15 minutes later there are {len(merged) / len(words):.0f} copies")


@case
def many_conflicts_hold_up_saves():
    """Apart, two peers import changes to the same 9,500 lines of 6 MB. Those conflicts are listed, and one is settled.

    Control: only one imports.
    """
    with small_peers("ada:A bo:B") as (fleet, *peers):
        ada, words, listed = peers[0], prose(6 * MIB), []
        write(ada, "d", words)
        write(ada, "other", "x\n")
        rest(*peers)
        folders = [fleet.root / f"files-{peer.name}" for peer in peers]
        for peer, folder in zip(peers, folders, strict=True):
            peer.cli("export", folder)
        go_to_sea(fleet, peers[1])
        for column in range(2 if TRIGGER else 1):
            (folders[column] / "d").write_text(corrected(words, 9000, column))
            peers[column].cli("import", folders[column])
        fleet.heal()
        rest(*peers)
        fleet.sleep(3)

        def ask(deed):
            for conflict in listed[:1]:
                must(ada, f"/v1/conflicts/{conflict['id']}/{deed}", {"text": "calm"})

        deeds = {"list": lambda: listed.extend(conflicts(ada))}
        deeds |= {"preview": lambda: ask("preview"), "settle": lambda: ask("settle")}
        waits = {name: round(slowest_save_beside(ada, deed), 2) for name, deed in deeds.items()}
        say(len(listed), "conflicts", waits)
        expect(len(listed) > 9000 or not TRIGGER, f"{len(listed)} conflicts were listed")
        expect(max(waits.values()) < 1, f"a save to another document waited for so many seconds: {waits}")


if __name__ == "__main__":
    main()
