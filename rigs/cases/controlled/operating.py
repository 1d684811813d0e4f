"""The operator's tools."""

import contextlib
import http.client
import os
import signal
import time
import uuid

from runner import CONTROL, case, file_path, main

# isort: split
from laptop import path, soon
from peers import expect, until
from relayed import Fleet, moment

VOYAGE = "Day 2. Core 7 is at 412 m.\n"


def three_laptops(fleet):
    """As in the operator's guide."""
    return fleet.found("ada:rothera cy:rothera bo:vessel", voters="ada cy", operators="bo")


def with_a_shipmate(fleet):
    return fleet.found("ada:rothera cy:rothera bo:vessel mate:vessel", voters="ada cy")


def taken_out(peer):
    return peer.call("/v1/fleet/revoked-edits")


def safety_in(status):
    return [" ".join(it.split()) for it in status.splitlines() if it.startswith(("Your edits", "Attachments"))]


def bring_back(peer):
    until("the edits are listed", lambda: taken_out(peer))
    peer.cli("revoked-edits", "bring-back", "bo")
    until("they are made again", lambda: not taken_out(peer))


@case
def bring_back_garbles_with_no_conflict():
    """Ship and shore change one line. The ship's laptop is revoked, and its edits are brought back. Control: it is
    retired."""
    with Fleet() as fleet:
        ada, cy, bo, mate = with_a_shipmate(fleet)
        ada.write("pump", "Set the pump to 45 psi.\nValve 3 stays open.\nEnd.\n")
        fleet.settle(ada, cy, bo, mate)
        fleet.split([ada, cy], [bo, mate])
        time.sleep(15)
        bo.replace("pump", "45", "55")
        bo.replace("pump", "open", "shut")
        until("the shipmate has both", lambda: "shut" in mate.text("pump"))
        time.sleep(5)
        bo.stop()
        ada.replace("pump", "45", "48")
        ada.replace("pump", "stays open", "is never open")
        ada.cli("retire" if CONTROL else "revoke", "bo")
        fleet.heal()
        fleet.settle(ada, cy, mate)
        if not CONTROL:
            bring_back(ada)
        fleet.settle(ada, cy, mate)
        is_marked = soon(lambda: any(it.call("/v1/conflicts") for it in (ada, cy, mate)), 70)
        text = ada.text("pump")
        expect(
            is_marked or "5548" not in text and "4855" not in text,
            f"every peer reads {text!r}, and none has a conflict",
        )


@case
def erasure_drops_revoked_edits():
    """After a theft, a password is erased from the log before the ship is back. Control: it is only deleted."""
    with Fleet() as fleet:
        ada, cy, bo, mate = with_a_shipmate(fleet)
        ada.write("log", "Day 1.\npassword hunter2\n")
        fleet.settle(ada, cy, bo, mate)
        fleet.split([ada, cy], [bo, mate])
        bo.write("log", VOYAGE)
        until("the shipmate has it", lambda: VOYAGE in mate.text())
        bo.stop()
        ada.cli("revoke", "bo")
        ada.replace("log", "password hunter2\n", "")
        if not CONTROL:
            ada.cli("history", "erase", "log", "--yes")
        fleet.heal()
        fleet.settle(ada, cy, mate)
        time.sleep(20)
        ran = ada.command("revoked-edits", "bring-back", "bo")
        expect(
            soon(lambda: VOYAGE in ada.text(), 30),
            f"the voyage's log is out, `status` has the warnings {ada.status().get('warnings')}, and `bring-back` "
            f"says {ran.stderr.strip()!r}",
        )


@case
def wrong_clock_deletes_withheld_versions():
    """A thief wipes and erases a document. The other operator's clock is a month ahead for some minutes. Control: it is
    a day ahead."""
    with Fleet() as fleet:
        ada, cy, di, thief = fleet.found(
            "ada:rothera cy:halley di:halley thief:vessel", voters="cy di", operators="thief"
        )
        ada.write("log", VOYAGE)
        fleet.settle(ada, cy, di, thief)
        before = moment()
        thief.replace("log", VOYAGE, "")
        thief.cli("history", "erase", "log", "--yes")
        fleet.cleanup_passes(ada, cy, di, thief)
        time.sleep(10)
        ada.call("/v1/clock", {"offset_seconds": (1 if CONTROL else 30) * 86_400}, "PUT")
        ada.write("scrap", "A note.\n")
        time.sleep(40)
        ada.call("/v1/clock", {"offset_seconds": 0}, "PUT")
        time.sleep(3)
        thief.stop()
        ada.cli("revoke", "thief")
        ran = ada.command("restore", "log", "--before", before)
        expect(
            ada.text() == VOYAGE, f"minutes after the erasure the log cannot be brought back: {ran.stderr.strip()!r}"
        )


@case
def bring_home_leaves_attachments():
    """A ship attaches a file on a fork's abandoned side, and the manual's four steps are followed. Control: it attaches
    it before the fork."""
    with Fleet() as fleet:
        ada, cy, bo = three_laptops(fleet)
        ada.write("log", "Day 1.\n")
        fleet.settle(ada, cy, bo)
        core = fleet.root / "core.pdf"
        core.write_bytes(os.urandom(50_000))
        if CONTROL:
            bo.cli("attach", "log", core)
            until("the shore has it", lambda: ada.has("core.pdf"))
        fleet.split([ada, cy], [bo])
        bo.cli("restore-council", "--reason", "the base is silent", "--yes")
        bo.write("log", VOYAGE)
        if not CONTROL:
            bo.cli("attach", "log", core)
        bo.stop()
        fleet.heal()
        ada.cli("retire", "bo")
        new = fleet.add("bo", "vessel", ada)
        fleet.settle(ada, cy, new)
        ran = new.command("bring-home", bo.dir)
        until("the text is home", lambda: VOYAGE in ada.text())
        expect(
            ran.returncode or soon(lambda: ada.has("core.pdf"), 70),
            f"`bring-home` ended with 0 and said {ran.stdout.strip()!r}; no member lists core.pdf",
        )


@case
def salvage_leaves_attachments():
    """A laptop with an unsent file loses its key and the spare, and the manual's steps are followed. Control: the file
    was sent."""
    with Fleet() as fleet:
        ada, cy, bo = three_laptops(fleet)
        if not CONTROL:
            fleet.split([ada, cy], [bo])
        bo.write("voyage", VOYAGE)
        bo.put("core.pdf", os.urandom(50_000))
        if CONTROL:
            until("the shore has it", lambda: ada.has("core.pdf"))
        bo.stop()
        for name in "key", "key.spare":
            (bo.dir / name).unlink()
        ran = bo.command("doctor", "--salvage", fleet.root / "salvage")
        fleet.heal()
        ada.cli("retire", "bo")
        new = fleet.add("bo", "vessel", ada)
        fleet.settle(ada, cy, new)
        new.command("import", fleet.root / "salvage")
        until("the text is home", lambda: ada.text("voyage") == VOYAGE)
        said = (ran.stdout + ran.stderr).lower()
        expect(
            "attachment" in said or "core.pdf" in said or soon(lambda: ada.has("core.pdf"), 40),
            "the salvage lacks core.pdf, `doctor` says no word of it, and no member lists it",
        )


@case
def last_copy_of_a_carried_file_is_not_named():
    """A shipmate has the only copy of a dead laptop's file, on a thin link. Control: the file is the shipmate's own."""
    with Fleet() as fleet:
        ada, cy, bo, mate = with_a_shipmate(fleet)
        ada.write("log", "Day 1.\n")
        fleet.settle(ada, cy, bo, mate)
        fleet.split([ada, cy], [bo, mate])
        (mate if CONTROL else bo).put("core.pdf", os.urandom(20_000_000))
        until("both have it", lambda: mate.has("core.pdf") and bo.has("core.pdf"))
        bo.stop(signal.SIGKILL)
        ada.cli("retire", "bo")
        fleet.link("vessel", 64)
        fleet.heal()
        until("its entry is ashore", lambda: "core.pdf" in ada.files() and mate.status()["reach"] == "everyone")
        time.sleep(10)
        status = mate.cli("status")
        until("the bytes are not", lambda: not ada.has("core.pdf") and not cy.has("core.pdf"), 1)
        expect("No other site" in status or "Note" in status, f"the only laptop with the file says {safety_in(status)}")


@case
def last_copy_in_a_dropped_folder_is_not_named():
    """A camp on a thin link adds a file, and drops its folder. Control: it keeps the folder."""
    with Fleet() as fleet:
        ada, cy, camp = fleet.found("ada:rothera cy:halley camp:field", voters="ada cy")
        for folder in "crew", "ice":
            ada.write(f"{folder}/notes.md", "Notes.\n")
        fleet.settle(ada, cy, camp)
        fleet.link("field", 64)
        camp.put("crew/survey.pdf", os.urandom(20_000_000))
        if not CONTROL:
            camp.cli("folders", "drop", "crew")
            until("it has left", lambda: "not held" in camp.cli("folders"))
        until("its entry is ashore", lambda: "crew/survey.pdf" in ada.files() and camp.status()["reach"] == "everyone")
        time.sleep(10)
        status = camp.cli("status")
        until("the bytes are not", lambda: not ada.has("crew/survey.pdf") and not cy.has("crew/survey.pdf"), 1)
        expect("No other site" in status or "Note" in status, f"the only laptop with the file says {safety_in(status)}")


@case
def ship_that_left_a_thief_undoes_its_files():
    """A ship follows a thief's council, renames a folder and deletes a file, and comes back. Control: the thief
    restores no council."""
    with Fleet() as fleet:
        ada, cy, thief, bo = fleet.found(
            "ada:rothera cy:rothera thief:vessel bo:vessel", voters="ada cy", operators="thief"
        )
        ada.write("ice/core.md", "![core](core.pdf)\n")
        ada.put("ice/core.pdf", os.urandom(100))
        fleet.settle(ada, cy, thief, bo)
        fleet.split([ada, cy], [thief, bo])
        ada.cli("revoke", "thief")
        if not CONTROL:
            epoch = bo.status()["epoch"]
            thief.cli("restore-council", "--reason", "mine", "--yes")
            until("the ship follows", lambda: bo.status()["epoch"] > epoch)
        bo.cli("mv", "ice", "2027")
        bo.put("passport.pdf", os.urandom(100))
        bo.cli("rm", "passport.pdf")
        aboard = sorted(bo.files())
        thief.stop()
        fleet.heal()
        until("the rename is home", lambda: ada.names() == ["2027/core.md"])
        time.sleep(50)
        expect(
            sorted(ada.files()) == aboard,
            f"the ship had the files {aboard}; the fleet has {sorted(ada.files())}, beside {ada.names()}",
        )


@case
def restore_all_misses_late_attachments():
    """A script at sea deletes a folder, and that reaches the shore later. Control: the picture is a text."""
    with Fleet() as fleet:
        ada, cy, bo = three_laptops(fleet)
        ada.write("manuals/pump.md", "The pump.\n")
        ada.write("manuals/seal.png", "A seal.\n") if CONTROL else ada.put("manuals/seal.png", os.urandom(5000))
        fleet.settle(ada, cy, bo)
        fleet.split([ada, cy], [bo])
        bo.cli("rm", "-r", "manuals")
        time.sleep(5)
        fleet.heal()
        until("the deletion is ashore", lambda: not ada.names() and not ada.files())
        ran = ada.command("restore", "--all", "--before", min(it["arrived"] for it in ada.call("/v1/trash")), "--yes")
        expect(
            ran.returncode or "manuals/seal.png" in [*ada.names(), *ada.files()],
            "manuals/seal.png stays in the trash; the command ended with 0, and said "
            f"{ran.stdout.strip().splitlines()[-1]!r}",
        )


@case
def restore_all_revives_unseen_attachments():
    """Between the preview and `--yes`, someone adds a file by mistake and deletes it. Control: it is a text."""
    with Fleet() as fleet:
        ada, cy = fleet.found("ada:rothera cy:halley")
        ada.write("log", "Day 1.\n")
        before = moment()
        ada.replace("log", "Day 1.\n", "")
        preview = ada.cli("restore", "--all", "--before", before)
        cy.write("passport.pdf", "A scan.\n") if CONTROL else cy.put("passport.pdf", os.urandom(5000))
        cy.cli("rm", "passport.pdf")
        until("it is in the trash", lambda: "passport.pdf" in ada.cli("trash"))
        ran = ada.command("restore", "--all", "--before", before, "--yes")
        expect(
            "passport.pdf" not in [*ada.names(), *ada.files()],
            f"passport.pdf did not exist at that time, was {'in' if 'passport' in preview else 'not in'} the "
            f"preview, and is listed again; exit {ran.returncode}",
        )


@case
def one_protected_folder_stops_restore_all():
    """A wipe takes a protected folder and an open one, and the operator is no editor. Control: the protected folder is
    spared."""
    with Fleet() as fleet:
        ada, cy, bo = three_laptops(fleet)
        for folder in "manuals", "ice":
            ada.write(f"{folder}/notes.md", "Notes.\n")
            ada.put(f"{folder}/chart.pdf", os.urandom(5000))
        ada.cli("folders", "protect", "manuals", "--editors", "bo")
        fleet.settle(ada, cy, bo)
        before = moment()
        bo.cli("rm", "-r", "ice", *["manuals"] * (not CONTROL))
        fleet.settle(ada, cy, bo)
        preview = ada.cli("restore", "--all", "--before", before).splitlines()[-1]
        ran = ada.command("restore", "--all", "--before", before, "--yes")
        expect(
            "ice/notes.md" in ada.names() and "ice/chart.pdf" in ada.files(),
            f"the preview said {preview[:32]!r}; nothing of the open folder came back, and all that it printed is "
            f"{(ran.stdout + ran.stderr).strip()!r}",
        )


@case
def small_files_have_no_spare():
    """One bit flips in each of `orders.json`, `people.json` and `lan.json`. Control: in `contacts.json`."""
    with Fleet() as fleet:
        ada, cy, bo = fleet.found("ada:rothera cy:halley bo:vessel", voters="ada cy")
        token = ada.person("cook")
        ada.cli("lan", "on", "--listen", f"{fleet.net}.1:{fleet.port + 2}")
        cy.stop()
        ada.command("revoke", "bo", "--wait", "2s")
        ada.stop()
        ada.start()
        ada.stop()
        for name in ["contacts.json"] if CONTROL else ["orders.json", "people.json", "lan.json"]:
            sound = (ada.dir / name).read_bytes()
            (ada.dir / name).write_bytes(bytes([sound[0] ^ 1]) + sound[1:])
        doctor = ada.command("doctor")
        ada.start()
        cy.start()

        def is_revoked():
            return any(it["name"] == "bo" and it["standing"] == "revoked" for it in ada.call("/v1/fleet")["members"])

        faults = {
            f"`doctor` said {doctor.stdout.strip()!r}": not doctor.returncode,
            "bo was not revoked": not soon(is_revoked, 40),
            "the cook is shut out": not soon(lambda: ada.call("/v1/status", token=token), 1),
            "`lan` is off": not ada.call("/v1/lan")["on"],
        }
        expect(not any(faults.values()), "; ".join(it for it in faults if faults[it]))


@case
def removed_person_goes_on_downloading():
    """A person is removed while their device reads a large file. Control: they are removed before it asks."""
    with Fleet() as fleet:
        (ada,) = fleet.found("ada:rothera")
        token = ada.person("cadet", read_only=True)
        ada.put("survey.bin", os.urandom(100_000_000))
        if CONTROL:
            ada.cli("people", "remove", "cadet")
        connection, got = http.client.HTTPConnection(ada.http, timeout=60), 0
        connection.request("GET", file_path("survey.bin"), headers={"Authorization": f"Bearer {token}"})
        reply = connection.getresponse()
        if not CONTROL:
            ada.cli("people", "remove", "cadet")
        time.sleep(5)
        with contextlib.suppress(OSError, http.client.HTTPException):
            while part := reply.read(1 << 20):
                got += len(part)
        expect(got < 50_000_000, f'the device read {got:,} bytes after "cadet is removed, and signed out everywhere"')


@case
def emptied_file_stays_on_a_camp():
    """A camp drops a folder. An operator then deletes one of its files for good. Control: the camp keeps the folder."""
    with Fleet() as fleet:
        ada, cy, camp = fleet.found("ada:rothera cy:halley camp:field", voters="ada cy")
        secret = os.urandom(8000)
        for folder in "crew", "ice":
            ada.write(f"{folder}/notes.md", "Notes.\n")
        ada.put("crew/passport.pdf", secret)
        until("the camp has it", lambda: camp.has("crew/passport.pdf"))
        if not CONTROL:
            camp.cli("folders", "drop", "crew")
            until("it has left", lambda: "not held" in camp.cli("folders"))
        ada.cli("rm", "crew/passport.pdf")
        ada.cli("trash", "empty", "--yes")

        def has_it(peer):
            return any(it.is_file() and it.read_bytes() == secret for it in (peer.dir / "attachments").iterdir())

        until("it has left the others", lambda: not has_it(ada) and not has_it(cy))
        fleet.settle(ada, cy)
        expect(
            soon(lambda: not has_it(camp), 60),
            "the camp is in contact, and still has all of passport.pdf in `attachments/`",
        )


@case
def refused_upload_appears_later():
    """A folder is protected while a file is being uploaded to it, and later unprotected. Control: it is protected
    before the upload."""
    with Fleet() as fleet:
        ada, cy = fleet.found("ada:rothera cy:halley", voters="ada")
        cy.write("manuals/pump.md", "The pump.\n")
        cy.put("manuals/seal.pdf", os.urandom(100))
        fleet.settle(ada, cy)

        def protect():
            ada.cli("folders", "protect", "manuals", "--editors", "ada")
            until("cy has heard", lambda: cy.status()["protected"])

        def slowly():
            yield b"a" * 1000
            time.sleep(2)
            if not CONTROL:
                protect()
            yield b"b" * 1000

        if CONTROL:
            protect()
        connection = http.client.HTTPConnection(cy.http, timeout=60)
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):
            connection.request(
                "PUT",
                file_path("manuals/draft.pdf"),
                slowly(),
                {"Authorization": f"Bearer {cy.token()}", "Content-Length": "2000"},
            )
        status = connection.getresponse().status
        until("it is refused", lambda: status == 403, 1)
        ada.cli("folders", "unprotect", "manuals")
        expect(
            not soon(lambda: "manuals/draft.pdf" in ada.files(), 80),
            "an upload that was refused with 403 `protected` is now listed on every peer",
        )


@case
def doctor_misses_a_missing_attachment():
    """The only copy of an unsent file is gone from `attachments/`. Control: it is there, with a flipped bit."""
    with Fleet() as fleet:
        ada, bo = fleet.found("ada:rothera bo:vessel", voters="ada")
        fleet.split([ada], [bo])
        bo.put("core.pdf", b"c" * 40_000)
        bo.stop()
        (stored,) = (bo.dir / "attachments").glob("*-40000")
        stored.write_bytes(b"b" + b"c" * 39_999) if CONTROL else stored.unlink()
        ran = bo.command("doctor")
        expect(ran.returncode, f"`doctor` ended with 0, and said {ran.stdout.strip()!r}")


@case
def camp_forgets_who_wrote():
    """A camp holds one folder, and a person there writes in a document that was moved into it. Control: it was made
    there."""
    with Fleet() as fleet:
        ada, cy = fleet.found("ada:rothera cy:halley", voters="ada")
        ada.write("ice/log" if CONTROL else "drafts/log", "Day 1.\n")
        if not CONTROL:
            ada.cli("mv", "drafts/log", "ice/log")
        camp = fleet.laptop("camp", "field")
        camp.set_up("join", ada.cli("invite"), "--folders", "ice")
        camp.start()
        until("the camp has it", lambda: camp.text("ice/log") and camp.status()["state"] == "member")
        camp.call(path("ice/log") + "/append", {"id": uuid.uuid4().hex, "text": VOYAGE}, token=camp.person("cook"))

        def authors(peer):
            return [name for name, _ in peer.call(path("ice/log") + "/authors")["runs"]]

        expect(
            soon(lambda: "cook on camp" in authors(ada), 40),
            f"the authors are {authors(ada)} ashore, and {authors(camp)} at the camp",
        )


@case
def crossed_rename_ends_a_protection():
    """A ship renames a folder while the shore protects it. Control: the ship has heard first."""
    with Fleet() as fleet:
        ada, cy, bo = three_laptops(fleet)
        ada.write("manuals/pump.md", "The pump.\n")
        fleet.settle(ada, cy, bo)
        if not CONTROL:
            fleet.split([ada, cy], [bo])
        ada.cli("folders", "protect", "manuals", "--editors", "ada")
        if CONTROL:
            until("the ship has heard", lambda: bo.status()["protected"])
        bo.command("mv", "manuals", "handbook")
        fleet.heal()
        fleet.settle(ada, cy, bo)
        time.sleep(10)
        (name,) = cy.names()
        is_refused = cy.command("append", name, input="A note.\n").returncode
        expect(
            is_refused or "Note" in ada.cli("status"),
            f"anyone can now change {name}, and no `status` or `collisions` says so",
        )


@case
def replaced_editor_is_listed_and_refused():
    """The laptop of a folder's only editor is replaced, as the guide says. Control: the editor was named by its
    site."""
    with Fleet() as fleet:
        ada, cy, captain = fleet.found("ada:rothera cy:halley captain:vessel", voters="ada cy")
        ada.write("manuals/pump.md", "The pump.\n")
        ada.cli("folders", "protect", "manuals", "--editors", "vessel" if CONTROL else "captain")
        captain.stop()
        ada.cli("retire", "captain")
        new = fleet.add("captain", "vessel", ada)
        fleet.settle(ada, cy, new)
        said, ran = new.cli("folders").splitlines()[-1], new.command("append", "manuals/pump.md", input="A note.\n")
        expect(
            not ran.returncode or said != "Only captain may change manuals/",
            f"on captain, `folders` says {said!r}, and `append` is refused as protected",
        )


@case
def bring_back_waits_for_a_dropped_folder():
    """The holder of a revoked laptop's edits drops their folder, and an operator then asks for them. Control: it drops
    another."""
    with Fleet() as fleet:
        ada, cy, bo, mate = with_a_shipmate(fleet)
        for folder in "crew", "ice":
            ada.write(f"{folder}/log", "Day 1.\n")
        fleet.settle(ada, cy, bo, mate)
        fleet.split([ada, cy], [bo, mate])
        bo.write("crew/log", VOYAGE)
        until("the shipmate has it", lambda: VOYAGE in mate.text("crew/log"))
        bo.stop()
        ada.cli("revoke", "bo")
        fleet.heal()
        until("the edits are listed", lambda: taken_out(ada))
        mate.cli("folders", "drop", "ice" if CONTROL else "crew")
        until("it has left", lambda: "not held" in mate.cli("folders"))
        ada.cli("revoked-edits", "bring-back", "bo")
        is_back = soon(lambda: VOYAGE in ada.text("crew/log"), 90)
        is_told = any("Waiting" in it.cli("status") for it in (ada, mate))
        expect(
            is_back or is_told,
            'after 15 minutes in contact the edits are still "asked for", and neither `status` shows a wait',
        )


@case
def backup_lists_edits_that_are_back():
    """Revoked edits are brought back. Their holder is then put back from a backup. Control: it only restarts."""
    with Fleet() as fleet:
        ada, cy, bo, mate = with_a_shipmate(fleet)
        ada.write("log", "Day 1.\n")
        fleet.settle(ada, cy, bo, mate)
        fleet.split([ada, cy], [bo, mate])
        bo.write("log", VOYAGE)
        until("the shipmate has it", lambda: VOYAGE in mate.text())
        bo.stop()
        ada.cli("revoke", "bo")
        fleet.heal()
        until("the edits are listed", lambda: taken_out(ada))
        mate.stop()
        backup = mate.copy()
        mate.start()
        bring_back(ada)
        fleet.settle(ada, cy, mate)
        mate.stop()
        if not CONTROL:
            mate.put_back(backup)
        mate.start()
        fleet.settle(ada, cy, mate)
        time.sleep(15)
        expect(
            not taken_out(ada), f"the log reads {ada.text()!r}, and `revoked-edits` says that this text is taken out"
        )


if __name__ == "__main__":
    main()
