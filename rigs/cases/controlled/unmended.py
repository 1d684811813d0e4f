"""Open bugs that had no other test. The cases on FUSE need root, `bindfs`, `mkfs.exfat` and exfat-fuse."""

import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from runner import CASES, CONTROL, TRIGGER, case, main, say

# isort: split
from edits import processor_seconds
from laptop import Refused, soon
from peers import expect, until
from relayed import Fleet, Peer

CASES.clear()
MIB = 1 << 20


@contextmanager
def mounted(place: Path, *command: str | Path) -> Iterator[None]:
    place.mkdir(exist_ok=True)
    subprocess.run([*command, place], check=True, capture_output=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", place], check=True)


def found_on(fleet: Fleet, disk: Path) -> Peer:
    ada = fleet.laptop("ada", "base")
    ada.dir = disk / "ada"
    ada.set_up("init")
    ada.start()
    until("it is a member", lambda: ada.status()["confirmed"])
    return ada


@case
def a_kill_on_a_full_disk_costs_a_version() -> None:
    """With 12 MiB free a line is saved and deleted, and cleanup passes. Control: 100 MiB are free."""
    with Fleet() as fleet, mounted(disk := fleet.root / "disk", "mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs"):
        ada = found_on(fleet, disk)
        ada.write("log", "Day 1.\n")
        with open(disk / "ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - (12 if TRIGGER else 100) * MIB)
        ada.write("log", "Depot at 45 km.\n")
        time.sleep(15)
        ada.replace("log", "Depot at 45 km.\n", "")
        fleet.cleanup_passes(ada)
        time.sleep(20)
        ada.stop(signal.SIGKILL)
        (disk / "ballast").unlink()
        ada.start()
        until("it reads", ada.text)
        expect(any("Depot" in it for it in ada.versions()), f"no version has the line: {ada.versions()}")


@case
def only_a_camp_lists_a_collision() -> None:
    """Two rename a document apart, one of them into the camp's folder. Its author is revoked. Control: it is not."""
    with Fleet() as fleet:
        ada, bo, di, tom = fleet.found("ada:base bo:ship di:ship tom:ship", voters="ada")
        ada.write("ice/core", "12 m\n")
        camp = fleet.laptop("cy", "camp")
        camp.set_up("join", ada.cli("invite"), "--folders", "ice")
        camp.start()
        until("the camp has its folder", lambda: camp.text("ice/core"))
        fleet.settle(ada, bo, di, tom)
        fleet.split([bo, di, tom])
        for doc in "ab":
            tom.write(f"crew/{doc}", "Rota.\n")
        until("the crew has them", lambda: all(it.text("crew/a") and it.text("crew/b") for it in (bo, di)))
        tom.stop()
        fleet.split([bo], [di])
        for peer, doc, to in (bo, "a", "ice"), (di, "a", "old"), (bo, "b", "old"), (di, "b", "ice"):
            peer.cli("mv", f"crew/{doc}", f"{to}/{doc}")
        if TRIGGER:
            ada.cli("revoke", "tom")
        fleet.heal()
        time.sleep(25)
        full, partial = (it.call("/v1/collisions") for it in (ada, camp))
        expect(len(partial) <= len(full), f"the base lists {full}, and the camp {partial}")


@case
def a_new_mount_of_fuse_makes_a_copy() -> None:
    """A lone voter is stopped cleanly, and its folder is mounted again by `bindfs`. Control: by the kernel."""
    with Fleet() as fleet:
        (source := fleet.root / "source").mkdir()
        disk, command = fleet.root / "disk", ["bindfs"] if TRIGGER else ["mount", "--bind"]
        with mounted(disk, *command, source):
            ada = found_on(fleet, disk)
            fleet.settle(ada, bo := fleet.add("bo", "ship", ada))
            ada.cli("voters", "ada")
            until("it is the only voter", lambda: ada.voters() == bo.voters() == ["ada"])
            time.sleep(3)
            ada.stop()
            bo.stop()
        with mounted(disk, *command, source):
            ada.start()
            time.sleep(3)
            said = ada.cli("status", check=False)
            ada.stop()
        expect("is a copy" not in said, "status says that its data is a copy")


@case
def a_correction_beside_a_moved_line_is_marked() -> None:
    """Under `mirror`, apart, one moves a line and another corrects the line above it. Control: it corrects the top."""
    with Fleet(scale=1) as fleet, ExitStack() as mirrors:
        ada, sam = fleet.found("ada:base sam:ship", voters="ada")
        moved = "Fill to 80 litres.\n"
        first = f"Stop here.\nWait.\nOpen the fuel cap.\n{moved}Close the cap.\nWipe up any spill.\nGo in.\n"
        ada.write("log.txt", first)
        fleet.settle(ada, sam)
        for peer in ada, sam:
            mirror = subprocess.Popen(peer.line("mirror", fleet.root / peer.name), stdout=subprocess.DEVNULL)
            mirrors.callback(mirror.kill)
        ours, theirs = (fleet.root / it.name / "log.txt" for it in (ada, sam))
        until("both have the file", lambda: ours.read_text() == theirs.read_text() == first)
        time.sleep(5)
        fleet.split([sam])
        theirs.write_text(first.replace(moved, "").replace("Go in", moved + "Go in"))
        ours.write_text(first.replace("fuel cap", "lid") if TRIGGER else first.replace("here", "there"))
        time.sleep(10)
        fleet.heal()
        fleet.settle(ada, sam)
        time.sleep(20)
        marked = [it["text"] for it in ada.call("/v1/conflicts")]
        expect(not marked, f"{marked} is marked in {ada.text('log.txt')!r}")


@case
def a_camp_warns_of_a_last_copy_that_others_have() -> None:
    """A voter appends in full contact. The camp is paused at once, and restarted. Control: after a checkpoint."""
    with Fleet(scale=1) as fleet:
        ada, bo, camp = fleet.found("ada:base bo:town cy:camp", voters="ada")
        ada.write("log", "Day 1.\n")
        fleet.settle(ada, bo, camp)
        ada.write("log", "Day 2.\n")
        until("all have it", lambda: all("Day 2" in it.text() for it in (bo, camp)))
        if CONTROL:
            time.sleep(60)
        camp.cli("pause")
        camp.stop()
        camp.start()
        expect(not soon(lambda: camp.status()["carries_for"], 10), "it says that it may have the only copy")


@case
def a_ships_new_document_stays_in_a_renamed_folder() -> None:
    """The base renames the folder while the ship is away. Control: the ship's document has arrived by then."""
    with Fleet() as fleet:
        ada, sam = fleet.found("ada:base sam:ship", voters="ada")
        ada.write("logs/one", "Day 1.\n")
        fleet.settle(ada, sam)
        if TRIGGER:
            fleet.split([sam])
        sam.write("logs/two", "Day 2.\n")
        time.sleep(3)
        ada.cli("mv", "logs", "diary")
        fleet.heal()
        fleet.settle(ada, sam)
        told = soon(lambda: "diary/two" in ada.names() or ada.call("/v1/collisions"), 10)
        expect(told, f"the documents are {ada.names()}, and no collision is listed")


@case
def a_laptop_that_was_off_sends_from_a_paused_site() -> None:
    """It starts while the shipmate that paused the site is shut. Control: it was running at the pause."""
    with Fleet() as fleet:
        ada, sam, tim = fleet.found("ada:base sam:ship tim:ship", voters="ada")
        ada.write("log", "Day 1.\n")
        fleet.settle(ada, sam, tim)
        if TRIGGER:
            tim.stop()
        sam.cli("pause")
        time.sleep(5)
        sam.stop()
        tim.stop()
        tim.start()
        until("it reads", tim.text)
        tim.write("log", "Day 2.\n")
        expect(not soon(lambda: "Day 2" in ada.text(), 15), "its edit has crossed the paused link")


@case
def a_volume_without_holes_is_full_too_soon() -> None:
    """Up to 150 MB are pasted on exFAT, where room is made so that 30 MiB stay free. Control: ext4."""
    with Fleet() as fleet:
        image = fleet.root / "image"
        subprocess.run(["truncate", "--size=512M", image], check=True)
        subprocess.run(["mkfs.exfat" if TRIGGER else "mkfs.ext4", image], check=True, capture_output=True)
        kind = "exfat-fuse" if TRIGGER else "ext4"
        with mounted(disk := fleet.root / "disk", "mount", "-t", kind, "-o", "loop", image):
            ada, rng = found_on(fleet, disk), random.Random(1)
            (ballast := disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).free - 30 * MIB))
            for number in range(300):
                if "cannot save anything" in ada.log():
                    break
                lacking = max(0, 30 * MIB - shutil.disk_usage(disk).free)
                os.truncate(ballast, max(0, ballast.stat().st_size - lacking))
                with suppress(Refused, OSError):
                    ada.write(f"dump/{number}", rng.randbytes(250_000).hex())
                time.sleep(0.3)
            free = shutil.disk_usage(disk).free // MIB
            ada.stop()
        expect("cannot save anything" not in ada.log(), f"a commit failed with {free} MiB free")


@case
def a_thiefs_delete_comes_home_after_32_mib() -> None:
    """A captured ship writes a warning, and then pastes 34 MiB elsewhere. Control: it pastes 1 MiB."""
    with Fleet() as fleet:
        ada, sam, tom = fleet.found("ada:base sam:ship tom:ship", voters="ada", operators="tom")
        ada.write("log", "Day 1.")
        fleet.settle(ada, sam, tom)
        sam.stop()
        tom.cli("invite")
        tom.stop()
        fleet.split([ada])
        ada.cli("revoke", "tom")
        tom.start()
        tom.cli("restore-council", "--reason", "mine", "--yes")
        tom.cli("voters", "tom")
        sam.start()
        until("the ship follows the thief", lambda: sam.voters() == ["tom"])
        sam.write("log", " Do not open.")
        until("the thief has it", lambda: "not" in tom.text())
        tom.replace("log", "not ", "")
        until("the ship has the delete", lambda: "not" not in sam.text())
        tom.stop()
        for number in range(34 if TRIGGER else 1):
            sam.write(f"dump/{number}", "Soundings, 12 m\n" * (MIB // 16))
        fleet.heal()
        until("the warning comes home", lambda: "open" in ada.text(), 300)
        time.sleep(10)
        expect("not" in ada.text() or ada.call("/v1/conflicts"), f"no conflict in {ada.text()!r}")


def longest_stall(peer: Peer, seconds: float) -> float:
    """Of a read of another document, in the peer's processor time, so that a busy machine does not count."""
    longest, end = 0.0, time.monotonic() + seconds
    while time.monotonic() < end:
        began, used = time.monotonic(), processor_seconds(peer)
        peer.text("other")
        longest = max(longest, min(time.monotonic() - began, processor_seconds(peer) - used))
        time.sleep(0.2)
    return longest


@case
def a_restore_of_a_large_crossed_text_stalls_a_bystander() -> None:
    """Apart, both make thousands of corrections in 3 MB. The ship then restores. Control: it has corrected nothing."""
    with Fleet(scale=5) as fleet:
        peers = ada, bo, cy = fleet.found("ada:base bo:ship cy:town", voters="ada")
        rng = random.Random(23)
        ada.write("other", "x\n")
        ada.write("log", first := "".join("".join(rng.choices("acgt", k=60)) + "\n" for _ in range(49_000)))
        fleet.settle(*peers)
        fleet.split([bo])
        time.sleep(24)
        ada.edit("log", *[(at, 1, "") for at in sorted(rng.sample(range(len(first)), 9000), reverse=True)])
        for _ in range(9000 * TRIGGER):
            bo.edit("log", (rng.randrange(len(first)), 1, rng.choice("123")))
        ada.edit("log", *[(at, 1, rng.choice("XYZ")) for at in range(45_000, 0, -5)])
        fleet.heal()
        fleet.cleanup_passes(*peers)
        versions = bo.call("/v1/docs/log/versions")
        version = versions[len(versions) // 2]["id"]
        ends = [at for at, letter in enumerate(cy.text()) if letter == "\n"][:9000]
        cy.edit("log", *[(at, 0, f",{rng.randrange(99)}") for at in reversed(ends)])
        bo.call("/v1/docs/log/restore", {"id": "restore", "version": version})
        stall = longest_stall(ada, 90)
        say(stall)
        expect(stall < 3, f"a read of another document waited for {stall:.1f} s of work")


if __name__ == "__main__":
    main()
