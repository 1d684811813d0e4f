#!/usr/bin/env python3
"""Text of which one copy is left, after damage or a lost disk: last_copies.py [CASE…]

Run it from the project's root, after a release build. CONTROL=1 takes each case's trigger away.
"""

import os
import shutil
import signal
import struct
import time
import zlib
from contextlib import suppress

from known import Mains, flip_past_parity, without_its_trigger
from peers import Refused, another, expect, fleet, join, main, path, soon, start, stop, until

# The kind of slot that lists a base's segments, and that of its second copy.
LISTS = (28, 28 | 0x80)


def invited(peers, name, *, rights=(), folders=()):
    peer = another(peers, name)
    peer.set_up("join", peers[0].cli("invite", *rights), *folders, kbit=100_000)
    until(f"{name} joins", lambda: peer.status()["state"] == "member" and peer.status()["confirmed"])
    return peer


def losses(peer):
    return str(peer.call("/v1/losses"))


def compacted_paste(author, *others):
    author.write("log", paste := os.urandom(100_000).hex())
    until("it spreads", lambda: all(paste in peer.text() for peer in others))
    time.sleep(20)
    return paste


def force_a_write_off(voter):
    with suppress(Refused):
        voter.text()  # It finds the damage.

    def is_written_off():
        if "restore" in str(voter.status()["waits"]):
            voter.cli("restore-council", "--reason", "they are away", "--yes", check=False)
        return not voter.status()["damaged"]

    until("it is written off", is_written_off, 400)


def only_a_reader_has_the_text(is_a_reader=True):
    with fleet("a", "ship", voters=["a"]) as peers:
        a, ship = peers
        guest = invited(peers, "guest", rights=["--read-only"] * is_a_reader)
        stop(ship)
        paste = compacted_paste(a, guest)
        stop(guest)
        flip_past_parity(a, paste[1000:1016])
        start(a, ship)
        force_a_write_off(a)
        start(guest)
        soon(lambda: paste in a.text(), 120)
        time.sleep(40)
        counts = [peer.text().count(paste) for peer in peers]
        expect(counts == [1, 1, 1], f"the peers have the saved text {counts} times")


def text_in_a_segment(peer):
    """While a member is away. Returns some text of the base's root, and some of a segment."""
    paste = compacted_paste(peer)
    for end in range(190_000, 30_000, -4000):
        peer.edit("log", *([at, 5, ""] for at in range(end, end - 4000, -8)))
    later = compacted_paste(peer)
    compacted_paste(peer)
    return paste[1000:1016], later


def segments_outlast_their_root(is_damaged=True):
    with fleet("a", "ship", voters=["a"]) as (a, ship):
        stop(ship)
        root, line = text_in_a_segment(a)
        flip_past_parity(a, root) if is_damaged else stop(a)
        start(a, ship)
        force_a_write_off(a)
        expect(line in a.text() + losses(a), "the text of a sound segment is in no document and no report")


def damage_lists(peer):
    """Flips a bit in each short block whose checksum is that of a list of segments."""
    (peer.dir / "data" / "blobs.parity").unlink()
    table = peer.dir / "data" / "blobs.redb"
    data = bytearray(table.read_bytes())
    keys = [zlib.crc32(struct.pack("<II", doc, kind)) for doc in range(4) for kind in LISTS]
    blocks = [
        at
        for at in range(len(data) - 133)
        if 8 < data[at] < 128
        if int.from_bytes(data[at + 1 : at + 5], "little")
        in [zlib.crc32(data[at + 7 : at + 7 + data[at]], key) for key in keys]
    ]
    until("both lists are found", lambda: len(blocks) >= 2, 1)
    for at in blocks:
        data[at + 8] ^= 1
    with table.open("r+b") as file:
        file.write(data)


def segments_outlast_their_list(is_damaged=True):
    with fleet("a", "ship", voters=["a"]) as (a, ship):
        stop(ship)
        _, line = text_in_a_segment(a)
        stop(a)
        if is_damaged:
            damage_lists(a)
        start(a)
        expect(line in (losses(a) if is_damaged else a.text()), "the text of a sound segment is gone")


def both_logs_are_hit_after_a_power_cut(hits_both=True):
    with fleet("a", "ship", voters=["a"]) as (a, ship):
        mains = Mains(ship)
        stop(a, ship)
        mains.start()
        ship.write("log", reading := os.urandom(16).hex())
        mains.cut()
        logs = [it for it in sorted((ship.dir / "data").glob("*-log*")) if reading.encode() in it.read_bytes()]
        for log in logs[: 1 + hits_both]:
            damaged = log.read_bytes().replace(reading.encode(), bytes(len(reading)))
            with log.open("r+b") as file:
                file.write(damaged)
        start(a, ship)
        expect(
            soon(lambda: ship.status()["losses"] if hits_both else reading in a.text(), 120),
            "a saved edit went with no report",
        )


def script_repeats_an_entry_after_a_lost_disk(repeats_its_id=True):
    """It names its run, and so is no retry."""
    with fleet("a", "ship", voters=["a"]) as (a, ship):

        def enter(id):
            until("it has caught up", lambda: ship.status()["confirmed"])
            ship.call(path("log") + "/append", {"id": id, "run": ship.status()["run"], "text": "200 l drawn.\n"})

        stop(ship)
        shutil.copytree(ship.dir, backup := ship.root / "backup")
        start(ship)
        enter("reading-1")
        until("it spreads", lambda: "drawn" in a.text())
        stop(ship)
        shutil.rmtree(ship.dir)
        shutil.copytree(backup, ship.dir)
        start(ship)
        enter("reading-1" if repeats_its_id else "reading-2")
        expect(soon(lambda: a.text().count("drawn") == 2, 120), "the second entry was called saved, and is nowhere")


def only_a_retired_laptop_has_the_delete(is_damaged=True):
    with fleet("a", "b", "ship", voters=["a"]) as (a, b, ship):
        stop(ship)
        b.edit("log", [0, len("Day "), ""])
        paste = compacted_paste(b, a)
        stop(b)
        a.cli("retire", "b", "--reason", "sold")
        flip_past_parity(a, paste[1000:1016]) if is_damaged else stop(a)
        start(a, ship)
        force_a_write_off(a)
        until("it is confirmed", lambda: a.status()["confirmed"])
        a.cli("bring-home", b.dir)
        expect(soon(lambda: ship.text() == "1.\n" + paste, 120), f"the ship reads {ship.text()[:20]!r}")


def only_camps_are_left(is_base_lost=True):
    with fleet("base", voters=["base"]) as peers:
        base, texts = peers[0], {"ice/core": "12 m", "crew/rota": "Bo"}
        for doc, text in texts.items():
            base.write(doc, text)
        camps = [invited(peers, it, rights=["--operator"], folders=["--folders", it]) for it in ("ice", "crew")]
        until(
            "each has its folder",
            lambda: all(camp.text(doc) == texts[doc] for camp, doc in zip(camps, texts, strict=True)),
        )
        if is_base_lost:
            base.stop(signal.SIGKILL)
            for _ in "for the voter", "for the cut":
                until(
                    "it is restored",
                    lambda: not camps[0].command("restore-council", "--reason", "fire", "--yes").returncode,
                    300,
                )
                time.sleep(20)
        peers.reverse()
        newcomer = join(peers, "newcomer")
        expect(
            soon(lambda: all(newcomer.text(doc) == text for doc, text in texts.items()), 240), "a camp's folder is gone"
        )


CASES = [
    only_a_reader_has_the_text,
    segments_outlast_their_root,
    segments_outlast_their_list,
    both_logs_are_hit_after_a_power_cut,
    script_repeats_an_entry_after_a_lost_disk,
    only_a_retired_laptop_has_the_delete,
    only_camps_are_left,
]

if __name__ == "__main__":
    main(*map(without_its_trigger, CASES) if os.environ.get("CONTROL") else CASES)
