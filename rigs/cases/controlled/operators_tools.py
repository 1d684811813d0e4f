"""The trash, salvage, forks and retiring, with attachments beside the documents."""

import json
import os
import subprocess
import time

from runner import CONTROL, case, main

# isort: split
from laptop import path, soon
from peers import expect, until
from relayed import Fleet, Peer, moment

VOYAGE = "Day 2. Core 7 is at 412 m.\n"


def three_laptops(fleet):
    return fleet.found("ada:rothera cy:rothera bo:vessel", voters="ada cy", operators="bo")


def trashed(peer):
    return [it["name"] for it in json.loads(peer.cli("trash", "--json"))]


@case
def emptying_takes_what_was_never_listed(*names):
    """The operator looks at the trash, as the command says to. Then a ship's mistaken `rm` arrives. Control: it arrives
    after."""
    with Fleet() as fleet:
        ada, cy, bo = three_laptops(fleet)
        ada.write("manuals/pump.md", "An old draft.\n")
        ada.cli("rm", "manuals/pump.md")
        ada.write("manuals/pump.md", "Set the pump to 45 psi.\n")
        ada.put("manuals/parts.pdf", os.urandom(50_000))
        until("the ship has the file", lambda: bo.has("manuals/parts.pdf"))
        fleet.settle(ada, cy, bo)
        fleet.split([bo])
        bo.cli("rm", "-r", "manuals")
        seen = trashed(ada)
        if not CONTROL:
            fleet.heal()
            until("the deletion arrives", lambda: not ada.names() and not ada.files())
        ran = ada.command("trash", "empty", *names, "--yes")
        fleet.heal()
        fleet.cleanup_passes(ada, cy, bo)
        time.sleep(10)
        ada.command("trash", "restore", "manuals/")
        copies = sum(len(list(it.dir.glob("attachments/*-50000"))) for it in (ada, cy, bo))
        expect(
            soon(lambda: "45 psi" in ada.text("manuals/pump.md"), 5),
            f"`trash` had listed one old draft, {seen}; the command said {ran.stdout.strip()!r}; "
            f"the manual is gone, and {copies} disks have its PDF",
        )


@case
def emptying_by_name_takes_an_unlisted_namesake():
    emptying_takes_what_was_never_listed("manuals/pump.md")


@case
def retiring_the_holder_drops_a_revoked_voyage():
    """The shipmate that keeps a revoked laptop's edits is replaced as the guide says. Control: they are brought back
    first."""
    with Fleet() as fleet:
        ada, cy, bo, mate = fleet.found("ada:rothera cy:rothera bo:vessel mate:vessel", voters="ada cy")
        ada.write("log", "Day 1.\n")
        fleet.settle(ada, cy, bo, mate)
        fleet.split([ada, cy], [bo, mate])
        bo.write("log", VOYAGE)
        until("the shipmate has it", lambda: VOYAGE in mate.text())
        bo.stop()
        ada.cli("revoke", "bo")
        fleet.heal()
        until("the edits are listed", lambda: ada.call("/v1/fleet/revoked-edits"))
        fleet.settle(ada, cy, mate)
        if CONTROL:
            ada.cli("revoked-edits", "bring-back", "bo")
            until("they are back", lambda: VOYAGE in ada.text())
        unsent = mate.metric("unsent")
        said = ada.cli("retire", "mate", "--preview") + " " + ada.command("retire", "mate").stdout
        ran = ada.command("revoked-edits", "bring-back", "bo")
        mate.cli("export", fleet.root / "export")
        is_exported = any(
            VOYAGE.encode() in it.read_bytes() for it in (fleet.root / "export").rglob("*") if it.is_file()
        )
        expect(
            VOYAGE in ada.text() or is_exported or "revoked" in said,
            f"driftline_unsent was {unsent}; `retire` said {said!r}; `bring-back` says {ran.stderr.strip()!r}; "
            f"the holder's export lacks the text",
        )


@case
def second_salvage_keeps_the_torn_file():
    """The stick fills during `doctor --salvage`. Make room, run it again, and import. Control: it has room at once."""
    with Fleet() as fleet:
        ada, cy, bo = three_laptops(fleet)
        text = "".join(f"reading {number}\n" for number in range(40_000))
        fleet.split([bo])
        bo.write("log", text)
        bo.stop()
        stick = fleet.root / "stick"
        stick.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "none", stick], check=True)
        try:
            (stick / "photos").write_bytes(bytes(0 if CONTROL else (4 << 20) - 200_000))
            bo.command("doctor", "--salvage", stick / "out")
            (stick / "photos").unlink()
            said = bo.cli("doctor", "--salvage", stick / "out")
            ran = ada.command("import", stick / "out")
            files = {it.name: it.stat().st_size for it in (stick / "out").glob("log*")}
        finally:
            subprocess.run(["umount", stick])
        expect(
            ada.text() == text,
            f"the second run said {said!r} and left {files}; "
            f"the fleet's log has {len(ada.text())} of {len(text)} characters; {ran.stderr.strip()!r}",
        )


@case
def dropping_one_folder_drops_the_photographs_too():
    """`photos/` has only attachments. Control: it also has a document."""
    with Fleet() as fleet:
        ada, cy, bo = three_laptops(fleet)
        for doc in ["crew/list", "ice/log"] + ["photos/index"] * CONTROL:
            ada.write(doc, "text\n")
        ada.put("photos/core.pdf", os.urandom(20_000))
        until("the camp has it", lambda: bo.has("photos/core.pdf"))
        fleet.settle(ada, cy, bo)
        said = bo.cli("folders", "drop", "crew")
        ada.put("photos/later.pdf", os.urandom(20_000))
        expect(
            soon(lambda: bo.has("photos/core.pdf", "photos/later.pdf"), 30),
            f"after `folders drop crew`, `files` says {bo.cli('files')!r}; "
            f"any output names photos: {'photos' in said + bo.cli('folders')}",
        )


def after_a_fork(fleet, on_the_ship):
    """The ship does that on the abandoned side, or as a control before the fork. Then the manual's steps are
    followed."""
    ada, cy, bo = three_laptops(fleet)
    ada.write("manuals/log", "Day 1.\npassword hunter2\n")
    fleet.settle(ada, cy, bo)
    if CONTROL:
        on_the_ship(bo)
        fleet.settle(ada, cy, bo)
    fleet.split([ada, cy], [bo])
    bo.cli("restore-council", "--reason", "the base is silent", "--yes")
    if not CONTROL:
        on_the_ship(bo)
    bo.stop()
    fleet.heal()
    ada.cli("retire", "bo")
    said = ada.command("bring-home", bo.dir).stdout
    fleet.cleanup_passes(ada, cy)
    time.sleep(10)
    return cy, said


@case
def bring_home_forgets_an_erasure():
    def erase(bo):
        bo.replace("manuals/log", "password hunter2\n", "")
        bo.cli("history", "erase", "manuals/log", "--yes")

    with Fleet() as fleet:
        cy, said = after_a_fork(fleet, erase)
        expect(
            not any("hunter2" in it for it in cy.versions("manuals/log")) or "eras" in said,
            f"`bring-home` said {said!r}; a plain member's history has the password",
        )


@case
def bring_home_forgets_a_protection():
    with Fleet() as fleet:
        cy, said = after_a_fork(fleet, lambda bo: bo.cli("folders", "protect", "manuals", "--editors", "ada"))
        expect(
            cy.call("/v1/protections") or "protect" in said, f"`bring-home` said {said!r}; the folder is open to all"
        )


@case
def second_restore_all_makes_a_document_twice():
    """A thief empties the trash of `plan`. `restore --all` makes it anew, someone files it, and the command is run
    again. Control: no rename."""
    with Fleet() as fleet:
        ada, cy, di, thief = fleet.found(
            "ada:rothera cy:halley di:halley thief:vessel", voters="cy di", operators="thief"
        )
        ada.write("plan", "Valve 3 stays shut.\n")
        fleet.settle(ada, cy, di, thief)
        before = moment()
        thief.cli("rm", "plan")
        thief.cli("trash", "empty", "--yes")
        fleet.cleanup_passes(ada, cy, di, thief)
        time.sleep(10)
        thief.stop()
        ada.cli("revoke", "thief")
        ada.cli("restore", "--all", "--before", before, "--yes")
        if not CONTROL:
            ada.cli("mv", "plan", "2027/plan")
        ada.cli("restore", "--all", "--before", before, "--yes")
        expect(len(ada.names()) == 1, f"the fleet has { {it: ada.text(it) for it in ada.names()} }")


@case
def restored_attachments_stay_readable_by_all():
    """The folder comes back with the modes that a stick or `chmod -R` gives it. Control: it keeps its own."""
    with Fleet() as fleet:
        ada = fleet.add("ada", "rothera")
        ada.write("log", "Day 1.\n")
        ada.put("passport.pdf", b"PASSPORT" * 5000)
        ada.stop()
        fleet.root.chmod(0o755)
        if not CONTROL:
            subprocess.run(["chmod", "-R", "go+rX", ada.dir], check=True)
        ada.start()
        time.sleep(3)

        def read(file):
            return subprocess.run(
                ["head", "-c8", file], user=65534, group=65534, extra_groups=[], capture_output=True
            ).stdout

        others = [it for it in ("key", "data/blobs.redb") if read(ada.dir / it)]
        found = read(next(ada.dir.glob("attachments/*-40000")))
        expect(
            not found,
            f"after a start, the user nobody reads {found!r} from attachments/; "
            f"of the key and the data it reads {others}",
        )


@case
def emptying_a_folder_keeps_its_attachments():
    """Control: the whole trash is emptied."""
    with Fleet() as fleet:
        ada = fleet.add("ada", "rothera")
        ada.write("crew/list", "names\n")
        ada.put("crew/passport.pdf", os.urandom(20_000))
        ada.cli("rm", "-r", "crew")
        said = ada.cli("trash", "empty", *["crew/"] * (not CONTROL), "--yes")
        again = ada.command("trash", "empty", "crew/", "--yes").stderr.strip()
        expect(not trashed(ada), f"it said {said!r}, and the trash has {trashed(ada)}; a second try says {again!r}")


@case
def old_backup_publishes_an_emptied_document():
    """A removed ship renames a document, and backs its folder up at sea. All comes home. Later the document is deleted
    for good, and later still the backup is put back. Control: the ship was not removed."""
    with Fleet() as fleet:
        ada, cy, bo = three_laptops(fleet)
        ada.write("medical", "The cook has hepatitis.\n")
        ada.write("log", "Day 0. Day 1.\n")
        fleet.settle(ada, cy, bo)
        fleet.split([bo])
        bo.cli("mv", "medical", "crew/medical")
        if not CONTROL:
            ada.cli("remove", "bo")
            ada.replace("log", "Day 0. ", "")
            fleet.cleanup_passes(ada, cy)
        bo.stop()
        backup = bo.copy()
        bo.start()
        fleet.heal()
        fleet.cleanup_passes(ada, cy, bo)
        identity = ada.call(path("crew/medical"))["identity"]
        ada.cli("rm", "crew/medical")
        ada.cli("trash", "empty", "--yes")
        until("the text has gone everywhere", lambda: not any(it.text(identity) for it in (ada, cy, bo)))
        fleet.cleanup_passes(ada, cy, bo)
        bo.stop()
        bo.put_back(backup)
        bo.start()
        expect(
            not soon(lambda: cy.text(identity), 45),
            f"another member reads {cy.text(identity)!r} again; its trash has {trashed(cy)}",
        )


@case
def giving_up_a_table_loses_a_retired_authors_files():
    """Every copy of a folder's list of attachments is damaged, and `status` says to give it up. Control: the author is
    still a member."""
    with Fleet() as fleet:
        ada, cy, bo = three_laptops(fleet)
        bo.put("ice/core.pdf", os.urandom(20_000))
        ada.put("ice/QZJXKVW9.pdf", os.urandom(30_000))
        ada.put("ice/deleted.pdf", os.urandom(30_000))
        ada.cli("rm", "ice/deleted.pdf")
        until("the base has it", lambda: ada.has("ice/core.pdf") and cy.has("ice/core.pdf"))
        fleet.cleanup_passes(ada, cy, bo)
        peers = [ada, cy] + [bo] * CONTROL
        if not CONTROL:
            bo.stop()
            ada.cli("retire", "bo")
        fleet.cleanup_passes(*peers)
        time.sleep(10)
        for step in (Peer.stop, Peer.start, Peer.stop):
            list(map(step, peers))
        for peer in peers:
            (peer.dir / "data/blobs.parity").unlink()
            table = peer.dir / "data/blobs.redb"
            data = table.read_bytes()
            with table.open("r+b") as file:
                file.write(data.replace(b"QZJXKVW9", b"PZJXKVW9"))
        list(map(Peer.start, peers))
        until("the damage shows", lambda: all(it.command("files") and it.status()["damaged"] for it in peers))
        ada.cli("give-up", *ada.status()["damaged"])
        expect(
            soon(lambda: ada.has("ice/core.pdf"), 70),
            f"the fleet lists {sorted(ada.files())}; "
            f"core.pdf's bytes are on this disk: {any(ada.dir.glob('attachments/*-20000'))}",
        )


@case
def undoing_a_delete_brings_back_another_picture():
    """A path is deleted, filled and deleted within a second. Control: a second passes."""
    with Fleet(scale=1) as fleet:
        ada = fleet.add("ada", "rothera")
        for number in range(10):
            for data in f"wrong {number}".encode(), b"right":
                ada.put(f"m{number}/valve.jpg", data)
                ada.cli("rm", f"m{number}/valve.jpg")
                time.sleep(1.1 * CONTROL)
            ada.cli("trash", "restore", f"m{number}/valve.jpg")
        wrong = [name for name in ada.files() if ada.get(name) != b"right"]
        expect(not wrong, f"{len(wrong)} of 10 came back with the bytes that were deleted before: {wrong}")


@case
def restored_attachment_takes_a_documents_name():
    """Control: the document has another name."""
    with Fleet(scale=1) as fleet:
        ada = fleet.add("ada", "rothera")
        ada.put("cast.csv", b"1,2\n")
        ada.cli("rm", "cast.csv")
        ada.write("other.csv" if CONTROL else "cast.csv", "3,4\n")
        ada.cli("trash", "restore", "cast.csv")
        ran = ada.command("export", fleet.root / "backup")
        expect(ran.returncode == 0, f"export says {ran.stderr.strip()!r}")


if __name__ == "__main__":
    main()
