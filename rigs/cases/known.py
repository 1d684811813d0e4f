#!/usr/bin/env python3
"""Faults that the documents and the journal already admit. Run from the project's root, after a release build: known.py [CASE…]

Each case has a keyword argument that takes its trigger away. CONTROL=1 runs the cases that way, and they must then hold.
"""
import contextlib
import functools
import http.client
import os
import random
import re
import resource
import shutil
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from peers import *

SHORE = ("a", "b", "c")
TANKS = "Tank 2: OPEN\nTank 3: OPEN\nTank 4: OPEN\n"
PAGE = 4096


def reports(peer):
    return [it["outcome"] + " (provisional)" * it["provisional"] for it in peer.call("/v1/reports")]


def last_reports(peer, count):
    """Once it is back, and none of them may be corrected."""
    until("it has its reports", lambda: len(reports(peer)) == count and "provisional" not in str(reports(peer)))
    time.sleep(5)
    return reports(peer)


# Reports


def correct_tank_3(ship):
    """Types into the line, and then deletes what it had."""
    ship.edit("tanks", [25, 0, "SHUT"])
    ship.edit("tanks", [21, 4, ""])


def exact_after_a_second_removal(removed_again=True):
    """The shore deletes a line that the ship corrects. The ship is admitted, and its link drops before it has caught up."""
    with fleet(*SHORE, "ship", "other", voters=SHORE) as (a, b, c, ship, other):
        a.write("tanks", TANKS)
        clean_up(a, ship)
        stop(a, b, c, other)
        correct_tank_3(ship)
        stop(ship)
        start(a, b, c)
        a.cli("remove", "ship")
        a.write("tanks", os.urandom(1_000_000).hex())
        a.edit("tanks", [13, 13, ""])
        ship.configure(down_kbit=88)
        start(ship)
        until("it is admitted", lambda: ship.status()["state"] == "rejoining" and "SHUT" in a.text("tanks"))
        stop(ship)
        if removed_again:
            a.cli("remove", "ship")
        start(other)
        if removed_again:
            clean_up(a, b, c, other)
        ship.configure(down_kbit=100_000)
        start(ship)
        until("it is home", lambda: ship.status()["state"] == "member" and ship.text("tanks") == a.text("tanks"))
        said = last_reports(ship, 2)
        expect("exact" not in said, f"the text begins {a.text('tanks')[:29]!r}, and the last reports say {said}")


def exact_after_a_shipmate_came_first(cleanup_passes=True):
    """The same edits, and one removal. A shipmate hands them in, and their author is switched on a little later."""
    with fleet(*SHORE, "ship", "mate", "other", voters=SHORE) as (a, b, c, ship, mate, other):
        a.write("tanks", TANKS)
        clean_up(a, ship, mate)
        stop(a, b, c, other)
        correct_tank_3(ship)
        until("the mate has them", lambda: mate.text("tanks") == ship.text("tanks"))
        stop(ship, mate)
        start(a, b, c)
        a.cli("remove", "ship", "mate")
        a.edit("tanks", [13, 13, ""])
        start(mate)
        until("the mate is home", lambda: "SHUT" in a.text("tanks") and mate.status()["state"] == "member")
        if cleanup_passes:
            start(other)
            clean_up(a, b, c, mate, other)
        start(ship)
        until("it is home", lambda: ship.status()["state"] == "member" and ship.text("tanks") == a.text("tanks"))
        said = last_reports(ship, 2)
        expect("exact" not in said, f"the text is {a.text('tanks')!r}, and the last reports say {said}")


def exact_on_a_laptop_that_is_out(command):
    with fleet(*SHORE, "ship", "mate", "other", voters=SHORE) as (a, b, c, ship, mate, other):
        a.write("tanks", TANKS)
        clean_up(a, ship, mate)
        stop(a, b, c, other)
        ship.edit("tanks", [25, 0, ", leaks"])
        until("the mate has it", lambda: "leaks" in mate.text("tanks"))
        stop(ship, mate)
        start(a, b, c)
        a.cli("remove", "ship")
        a.edit("tanks", [13, 13, ""])
        start(mate)
        until("the mate has handed it in", lambda: "leaks" in a.text("tanks"))
        seen = a.status()["checkpoint"]
        until("a cut has it", lambda: a.write("log", ".") or time.sleep(1) or a.status()["checkpoint"] > seen + 1)
        if command:
            a.cli(command, "ship")
        start(ship)
        said = last_reports(ship, 1)
        expect("exact" not in said, f"the fleet reads {a.text('tanks')!r}, and the {ship.status()['state']} laptop says {said}")


def exact_on_a_retired_laptop(is_retired=True):
    """Its edit hangs on a line that the shore deleted, so it now reads as though it were about the next tank."""
    exact_on_a_laptop_that_is_out("retire" if is_retired else None)


def exact_on_a_revoked_laptop(is_revoked=True):
    exact_on_a_laptop_that_is_out("revoke" if is_revoked else None)


# Disks


class Mains:
    """The project's own emulation of a power cut, from rigs/powercut. Needs `rustc`."""

    def __init__(self, peer):
        self.peer, self.notes = peer, peer.root / "notes"
        self.notes.mkdir()
        rustc = shutil.which("rustc") or Path.home() / ".cargo/bin/rustc"
        subprocess.run([rustc, "--edition=2024", "--crate-type=cdylib", "-O", "-Cpanic=abort", "rigs/powercut/src/shim.rs",
                        "-o", self.notes / "shim.so"], check=True)

    def start(self):
        self.peer.start(env={"LD_PRELOAD": str(self.notes / "shim.so"), "POWERCUT_NOTES": str(self.notes),
                             "POWERCUT_WATCHED": str(self.peer.dir.resolve() / "data")})

    def cut(self):
        self.peer.stop(signal.SIGKILL)
        for file in (self.peer.dir / "data").iterdir():
            notes = self.notes / str(file.stat().st_ino)
            notes, writes = notes.read_bytes() if notes.exists() else b"", []
            while len(notes) >= 24:
                length, offset, count = struct.unpack("<3Q", notes[:24])
                if len(notes) >= 24 + count:
                    writes.append((length, offset, notes[24:24 + count]))
                notes = notes[24 + count:]
            with file.open("r+b") as opened:
                for length, offset, old in reversed(writes):
                    opened.seek(offset)
                    opened.write(old)
                    opened.truncate(length)


def damage_after_a_power_cut(harm, power_is_cut):
    with fleet("a", "ship", scale=1) as (a, ship):
        mains = Mains(ship)
        stop(ship)
        ship.configure(up_kbit=22)
        mains.start()
        until("it is in contact", lambda: ship.status()["confirmed"] and ship.status()["in_contact"] == 2)
        ship.write("log", os.urandom(100_000).hex() + "\n")  # The link is up, and busy with this for five minutes.
        readings = [f"Reading {number}: {os.urandom(8).hex()}\n" for number in range(10)]
        for reading in readings:
            ship.write("log", reading)
        mains.cut() if power_is_cut else ship.stop(signal.SIGKILL)
        last = readings[-1].encode()
        file = next(it for it in sorted((ship.dir / "data").iterdir()) if last in it.read_bytes() and it.suffix != ".copy")
        with file.open("r+b") as opened:
            harm(opened, file.read_bytes().index(last))
        ship.configure(up_kbit=100_000)
        start(ship)
        if soon(lambda: all(it in a.text() and it in ship.text() for it in readings), 45):
            return
        status, lost = ship.status(), [it for it in readings if it not in ship.text() and it not in a.text()]
        until("what survived arrives", lambda: lost, 1)
        expect(False, f"{len(lost)} of 10 saved edits are gone; losses {status['losses']}, problem {status['problem']}")


def one_bit_after_a_power_cut(power_is_cut=True):
    """The ship has a link. One bit flips in the last commit of its log."""
    def flip(file, at):
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 1]))
    damage_after_a_power_cut(flip, power_is_cut)


def one_sector_after_a_power_cut(power_is_cut=True):
    """The same, but the sector that was written last is zeroed."""
    def zero(file, at):
        file.seek(at // PAGE * PAGE)
        file.write(bytes(PAGE))
    damage_after_a_power_cut(zero, power_is_cut)


def table_asks_for_four_gib(says_four_gib=True):
    """The parity is gone, and one pointer in the table has a wrong top byte. The laptop has 2 GiB to spare."""
    with fleet("a", "ship") as (a, ship):
        for number in range(200):
            a.write(f"manual-{number}", os.urandom(300).hex())
        until("they spread", lambda: ship.status()["documents"] == 201 and a.status()["reach"] == "everyone")
        stop(ship)
        (ship.dir / "data" / "blobs.parity").unlink()
        table = ship.dir / "data" / "blobs.redb"
        data = bytearray(table.read_bytes())
        # Stale copies of the branch are hit too, since nothing outside says which one is in use.
        branches = [at for at in range(PAGE, len(data), PAGE) if data[at:at + 2] == b"\2\0" and 8 < data[at + 2] < 150]
        until("the table has a branch", lambda: branches, 1)
        for at in branches:
            data[at + 8 + 16 * (data[at + 2] + 1) + 8 * 3 + 7] = 0xA0 if says_four_gib else 0x08  # Or 8 KiB.
        with table.open("r+b") as file:
            file.write(data)
        ends = []
        for _ in range(3):
            ship.launch(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30)))
            if soon(lambda: ship.process.poll() is not None or ship.text() == "Day 1.\n", 60) and ship.process.poll() is None:
                return
            ends.append(ship.process.poll())
            ship.stop(signal.SIGKILL)
        expect(False, f"three starts end with {ends}")


def flip_past_parity(peer, text):
    """Stops the peer, takes its parity away, and flips one bit in each copy of this text in its table."""
    stop(peer)
    (peer.dir / "data" / "blobs.parity").unlink()
    flip(peer, text)


def retry_doubles_its_edit(hits_the_receipt=True):
    """One bit past parity, in the receipt of an edit whose answer the client never got. The edit's own bytes are sound."""
    with fleet("a", "ship") as (a, ship):
        requests = [{"id": os.urandom(16).hex(), "text": f"Reading {number}.\n"} for number in (1, 2)]
        for request in requests:
            ship.call(path("log") + "/append", request)
        flip_past_parity(ship, requests[hits_the_receipt]["id"])
        start(ship)
        until("it is back", lambda: ship.status()["confirmed"] and "Reading 2" in a.text())
        soon(lambda: ship.call(path("log") + "/append", requests[1]), 20)
        until("they agree", lambda: a.text() == ship.text())
        expect(a.text().count("Reading 2") == 1, f"everyone reads {a.text()!r}")


def lone_voter_cannot_be_mended(is_ahead=True):
    """One bit past parity, in a line that the other member has too. The voter had cut one more line, whose bytes are sound."""
    with fleet("a", "b", voters=["a"]) as (a, b):
        b.write("log", theirs := os.urandom(16).hex() + "\n")
        until("it spreads", lambda: theirs in a.text())
        stop(b)
        if is_ahead:
            seen = a.status()["held"]
            a.write("log", "Day 2.\n")
            until("a checkpoint covers it", lambda: a.status()["held"] > seen)
        flip_past_parity(a, theirs)
        start(a, b)
        wanted = "Day 1.\n" + theirs + "Day 2.\n" * is_ahead
        if not soon(lambda: a.text() == b.text() == wanted and not a.status()["damaged"], 90):
            ours, its = a.status(), b.status()
            expect(False, f"{ours['damaged']} stays damaged, and the other member holds checkpoint {its['held']} of "
                          f"{its['checkpoint']}, and {'has' if 'Day 2' in b.text() else 'never gets'} the sound line")


def write_off_on_a_damaged_member(is_damaged=True):
    """One bit past parity in the base of the voter and of a member, which had compacted the member's paste. A ship has an older copy."""
    with fleet("a", "b", "ship", voters=["a"]) as (a, b, ship):
        stop(ship)
        b.write("log", paste := os.urandom(100_000).hex())
        until("it spreads", lambda: paste in a.text())
        time.sleep(20)
        flip_past_parity(a, paste[1000:1016])
        flip_past_parity(b, paste[1000:1016]) if is_damaged else stop(b)
        start(a, b, ship)
        until("all are sound", lambda: a.text() == b.text() == ship.text() and not b.status()["damaged"], 240)
        expect(paste in b.text() or b.status()["losses"], "a saved edit is gone, and its author reports no loss")


def forced_write_off_takes_an_absent_members_text(is_forced=True):
    """The voter's base is damaged past parity, and an operator will not wait for the member that has a sound one."""
    with fleet("a", "b", "ship", voters=["a"]) as (a, b, ship):
        stop(ship)
        b.write("log", paste := os.urandom(100_000).hex())
        until("it spreads", lambda: paste in a.text())
        time.sleep(20)
        stop(b)
        flip_past_parity(a, paste[1000:1016])
        start(a, ship)
        if is_forced:
            with contextlib.suppress(Exception):
                a.text()  # It finds the damage.
            for _ in "for the voter", "for the cut":
                until("the cut is lost", lambda: "connect-or-restore" in str(a.status()["waits"]))
                a.cli("restore-council", "--reason", "b is away", "--yes")
                time.sleep(10)
            until("it is written off", lambda: not a.status()["damaged"], 240)
        start(b)
        until("b has caught up", lambda: b.status()["confirmed"] and not a.status()["damaged"], 240)
        time.sleep(20)
        counts = [peer.text().count(paste) for peer in (a, b, ship)]
        expect(counts == [1, 1, 1], f"the peers have the saved text {counts} times")


# Files


def export(peer, folder):
    peer.cli("export", peer.root / folder)
    return peer.root / folder


def same_correction_imported_twice(are_apart=True):
    """Two people make the same correction in their files."""
    with fleet("a", "b") as (a, b):
        a.write("manual", "Torque: 120 Nm\n")
        until("it spreads", lambda: b.text("manual") == a.text("manual"))
        ours, theirs = export(a, "ours"), export(b, "theirs")
        for folder in (ours, theirs):
            (folder / "manual").write_text("Torque: 130 Nm\n")
        if are_apart:
            stop(b)
        a.cli("import", ours)
        if are_apart:
            stop(a)
            start(b)
        else:
            until("it spreads", lambda: "130" in b.text("manual"))
        b.cli("import", theirs)
        if are_apart:
            start(a)
        until("they agree", lambda: a.status()["reach"] == b.status()["reach"] == "everyone")
        expect("130130" not in a.text("manual"), f"everyone reads {a.text('manual')!r}")


def late_edit_lands_on_a_look_alike(adds_a_look_alike=True):
    """Ashore, a file gets a line for tank 1, and tank 2 is found empty. At sea, tank 2 is opened."""
    with fleet("a", "ship") as (a, ship):
        a.write("tanks", "Tank 2: shut, 40 cm of fuel\n")
        until("it spreads", lambda: ship.text("tanks") == a.text("tanks"))
        folder = export(a, "work")
        stop(ship)
        (folder / "tanks").write_text("Tank 1: shut, 40 cm of fuel\n" * adds_a_look_alike + "Tank 2: shut, empty\n")
        a.cli("import", folder)
        stop(a)
        start(ship)
        ship.edit("tanks", [8, 4, "OPEN"])
        start(a)
        until("they agree", lambda: "OPEN" in a.text("tanks") and a.text("tanks") == ship.text("tanks"))
        expect(not re.search("Tank 1.*OPEN", a.text("tanks")), f"everyone reads {a.text('tanks')!r}")


def old_disk_alone(a, b):
    """Gives `a` a backup of its folder from before the second day, and exports both days."""
    stop(a)
    shutil.copytree(a.dir, a.root / "old")
    start(a)
    a.write("log", "Day 2.\n")
    until("it spreads", lambda: "Day 2" in b.text())
    folder = export(a, "backup")
    stop(a, b)
    shutil.rmtree(a.dir)
    shutil.copytree(a.root / "old", a.dir)
    return folder


def export_from_an_old_disk(has_nobody_in_reach=True):
    """The nightly export runs on a laptop that has just been restored, and knows that it is not confirmed."""
    with fleet("a", "b") as (a, b):
        folder = old_disk_alone(a, b)
        start(a)
        if not has_nobody_in_reach:
            start(b)
            until("it has caught up", lambda: a.status()["confirmed"] and "Day 2" in a.text())
        ran = subprocess.run([PROGRAM, "export", folder, "--dir", a.dir], capture_output=True, text=True, timeout=120)
        expect("Day 2" in (folder / "log").read_text() or ran.returncode,
               f"the backup now reads {(folder / 'log').read_text()!r}, and `export` said only {ran.stdout + ran.stderr!r}")


def import_on_an_old_disk(has_nobody_in_reach=True):
    """The same laptop's user brings the last export back, as the guide says to undo a loss."""
    with fleet("a", "b") as (a, b):
        folder = old_disk_alone(a, b)
        start(a)
        if not has_nobody_in_reach:
            start(b)
            until("it has caught up", lambda: a.status()["confirmed"] and "Day 2" in a.text())
        command = [PROGRAM, "import", folder, "--replace", "--dir", a.dir]
        ran = subprocess.run(command, capture_output=True, text=True, timeout=120)
        if has_nobody_in_reach:
            start(b)
        until("they agree", lambda: a.status()["confirmed"] and not a.status()["stranded"] and a.text() == b.text())
        time.sleep(5)
        expect(b.text().count("Day 2") == 1, f"everyone reads {b.text()!r}, and `import` said only {ran.stdout + ran.stderr!r}")


def command_waits_for_ever(port_is_taken=True):
    """The peer has crashed, and another program, which says nothing, has its port."""
    with fleet("a") as (a,), socket.socket() as squatter:
        a.stop(signal.SIGKILL)
        if port_is_taken:
            squatter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            squatter.bind(("127.0.0.1", int(a.http.split(":")[1])))
            squatter.listen()
        try:
            subprocess.run([PROGRAM, "status", "--dir", a.dir], capture_output=True, timeout=150)
        except subprocess.TimeoutExpired:
            expect(False, "`driftline status` has said nothing after 150 s")


# Delivery


def crew_of_which_one_is_back(one_goes_first=True):
    """Two shipmates have heard of their removal. One is admitted in a short contact, while the other's lid is shut."""
    with fleet(*SHORE, "ship", "mate", voters=SHORE) as (a, b, c, ship, mate):
        stop(ship, mate)
        a.cli("remove", "ship", "mate")
        until("c has read it", lambda: c.standing("ship") == "removed")
        stop(a, b)
        start(ship, mate)
        until("they are told", lambda: ship.status()["state"] == mate.status()["state"] == "removed")
        stop(mate)
        if one_goes_first:
            start(a, b)
            until("the ship is admitted", lambda: ship.status()["state"] == "member")
        stop(a, b, c)
        start(mate)
        ship.write("log", "Fire in the hold.\n")
        mate.write("log", "Man overboard.\n")
        met = soon(lambda: "Fire" in mate.text() and "overboard" in ship.text(), 90)
        expect(met, f"after 15 minutes on their clocks one reads {ship.text()!r}, and the other {mate.text()!r}")


def members_edits_wait_for_the_council(council_goes=True):
    """A ship is a member again, and the voters go dark before it has claimed. It stays in contact with another member."""
    with fleet(*SHORE, "ship", "d", voters=SHORE) as (a, b, c, ship, d):
        stop(a, b, c, d)
        ship.write("log", "Day 2.\n")
        stop(ship)
        start(a, b, c, d)
        a.cli("remove", "ship")
        a.edit("log", [0, 0, os.urandom(1_000_000).hex()])
        clean_up(a, b, c, d)
        ship.configure(down_kbit=88)
        start(ship)
        until("it is admitted", lambda: ship.status()["stranded"] and d.standing("ship") == "member")
        stop(ship)
        if council_goes:
            stop(a, b, c)
        ship.configure(down_kbit=100_000)
        start(ship)
        ship.write("log", "Man overboard.\n")
        d.write("log", "Ashore.\n")
        until("the two are in contact", lambda: "Ashore" in ship.text())
        expect(soon(lambda: "overboard" in d.text(), 90), "after 15 minutes on their clocks the other member has none of its edits")


# Memory


def every_start_stays_in_memory(laptops_restart=True):
    """4,000 starts, which is a week of 600 laptops. Each overwrites one character, so the text does not grow."""
    with fleet(*SHORE, "p", "q", "r", "s", voters=SHORE) as (a, b, c, *laptops):
        def work(laptop):
            for _ in range(1000):
                if laptops_restart:
                    laptop.stop(signal.SIGKILL)
                    laptop.launch()
                for _ in range(6000):
                    with contextlib.suppress(OSError, Refused, http.client.HTTPException):
                        laptop.edit(laptop.name, [0, 1, "x"])
                        break
                    time.sleep(0.005)

        def heap_at_rest():
            """Just after a start of its own, so that no cache or unflushed write counts."""
            until("everyone holds it", lambda: all(it.status()["reach"] == "everyone" for it in laptops))
            clean_up(a, b, c, *laptops)
            stop(b)
            start(b)
            until("it is back", lambda: b.status()["confirmed"])
            clean_up(a, b, c, *laptops)
            return b.status()["heap_bytes"]

        for laptop in laptops:
            laptop.write(laptop.name, "x")
        before = heap_at_rest()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(work, laptops))
        after = heap_at_rest()
        expect(after - before < 4000 * 100, f"with the same text and no marker, another peer's heap has gone from "
                                            f"{before >> 10} to {after >> 10} KiB: {(after - before) // 4000} bytes a start")


def large_claim_hides_a_living_council(is_large=True):
    """A removed operator returns at 3 kbit/s. Of its 80,000 deletes, a random half find nothing left, which its claim must list."""
    with fleet(*SHORE, "ship", voters=SHORE, operators=["ship"]) as (a, b, c, ship):
        a.write("table", "ab" * (pairs := 80_000))
        until("it spreads", lambda: len(ship.text("table")) == 2 * pairs)
        stop(a, b, c)
        for at in sorted(random.Random(1).sample(range(2 * pairs), pairs if is_large else 20), reverse=True):
            ship.edit("table", [at, 1, ""])
        stop(ship)
        start(a, b, c)
        a.cli("remove", "ship")
        for end in range(2 * pairs, 0, -1000):
            a.edit("table", *([at, 1, ""] for at in range(end - 2, end - 1002, -2)))
        clean_up(a, b, c)
        ship.configure(up_kbit=3)
        start(ship)
        until("it is let in", lambda: a.standing("ship") == "member")
        until("it hears so", lambda: ship.status()["in_contact"] == 4 and ship.status()["checkpoint"] >= a.status()["stable"])
        for _ in range(20):
            try:
                ship.call("/v1/fleet/restore?wait=60", {"reason": "slow"})
            except Refused:
                time.sleep(1)
            else:
                raise Broken("the council was restored while all three voters ran, and were in contact")


CASES = [one_bit_after_a_power_cut, one_sector_after_a_power_cut, export_from_an_old_disk, import_on_an_old_disk,
         lone_voter_cannot_be_mended, forced_write_off_takes_an_absent_members_text,
         write_off_on_a_damaged_member,
         exact_after_a_second_removal, exact_after_a_shipmate_came_first,
         exact_on_a_retired_laptop, exact_on_a_revoked_laptop, late_edit_lands_on_a_look_alike, same_correction_imported_twice,
         retry_doubles_its_edit, crew_of_which_one_is_back, members_edits_wait_for_the_council, table_asks_for_four_gib,
         command_waits_for_ever, every_start_stays_in_memory, large_claim_hides_a_living_council]


def without_its_trigger(case):
    return functools.wraps(case)(lambda: case(False))


if __name__ == "__main__":
    main(*map(without_its_trigger, CASES) if os.environ.get("CONTROL") else CASES)
