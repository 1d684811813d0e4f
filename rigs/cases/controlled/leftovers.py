"""What the fixes of conflicts, access and parcels in 0.13.0 have left."""

import os
import time

from runner import CASES, CONTROL, TRIGGER, case, main, new_id

# isort: split
from edits import agree, found, go_to_sea, must, new_fleet, rest, text, write
from laptop import Refused, WebSocket, path
from peers import expect, until
from relayed import Fleet

CASES.clear()


def marks(*peers):
    return all(must(it, "/v1/conflicts?doc=d") for it in peers)


def patch(peer, *patches):
    must(peer, path("d") + "/edits", {"id": new_id(), "patches": patches})


def join(fleet, name, site, sponsor, *flags):
    peer = fleet.laptop(name, site)
    peer.set_up("join", sponsor.cli("invite"), *flags)
    peer.start()
    until(f"{name} joins", lambda: peer.status()["state"] == "member")
    return peer


@case
def a_second_key_with_an_old_base_garbles_a_word():
    """One client sends two keys on a base that is 30 s old. Control: the first, on another line, is left out."""
    with new_fleet(scale=1) as fleet:
        ada, bo = found(fleet, "ada:A bo:B")
        write(ada, "d", "Set the pump to valve psi now.\nNotes: \n")
        rest(ada, bo)
        end, tab = len(agree("d", ada, bo)) - 1, WebSocket(ada, path("d") + "/live")
        tab.next("text")
        base = must(ada, path("d"))["version"]
        patch(bo, [21, 0, "s"])
        time.sleep(30)
        for key in [[end, 0, "x"]] * TRIGGER + [[21, 0, "d"]]:
            tab.send({"type": "edit", "id": new_id(), "base": base, "patches": [key]})
            tab.next("saved")
        rest(ada, bo)
        time.sleep(20)
        expect(marks(ada, bo), f"no conflict in {agree('d', ada, bo)!r}")


@case
def two_equal_sorts_double_the_last_lines():
    """Two who are apart paste a list over itself, sorted. Control: a line follows the list."""
    with new_fleet() as fleet:
        ada, sam = found(fleet, "ada:A sam:V")
        litres = {"Winch": 4, "Anchor": 7, "Boiler": 12, "Crane": 30}
        lines = [f"{what} needs {n} litres of oil at each service.\n" for what, n in litres.items()]
        foot = "" if TRIGGER else "End of the list.\n"
        write(ada, "d", "".join(lines) + foot)
        length = len(agree("d", ada, sam))
        rest(ada, sam)
        go_to_sea(fleet, sam)
        for peer in (ada, sam):
            patch(peer, [0, length, "".join(sorted(lines)) + foot])
        fleet.heal()
        rest(ada, sam)
        fleet.sleep(2)
        merged = agree("d", ada, sam)
        expect(merged.count("Winch") == 1 or marks(ada, sam), f"no conflict in {merged!r}")


@case
def a_line_that_is_copied_with_a_bullet_loses_its_conflict():
    """It is pasted with "- " in front, and the original is then deleted. Control: it is deleted first."""
    with new_fleet() as fleet:
        ada, sam = found(fleet, "ada:A sam:V")
        first = "Drain the tank.\nSet the main pump to 45 psi before noon.\nCheck the bilge.\nAir the cabins.\n"
        write(ada, "d", first)
        agree("d", ada, sam)
        rest(ada, sam)
        go_to_sea(fleet, sam)
        patch(ada, [first.index("45") + 1, 1, "8"])
        patch(sam, [first.index("45"), 1, "5"])
        fleet.heal()
        until("it is marked", lambda: marks(ada, sam))
        rest(ada, sam)
        line = agree("d", ada, sam).splitlines(True)[1]
        if CONTROL:
            patch(ada, [16, len(line), ""])
        patch(ada, [text(ada, "d").index("Air"), 0, "- " + line])
        if TRIGGER:
            patch(ada, [16, len(line), ""])
        rest(ada, sam)
        fleet.sleep(2)
        expect(marks(ada, sam), f"no conflict in {agree('d', ada, sam)!r}")


@case
def a_backup_that_is_copied_over_lets_the_removed_in():
    """The peer has been idle since the backup. Control: the folder is deleted before the backup is copied back."""
    with Fleet() as fleet:
        ada, bo = fleet.found("ada:office bo:ship", voters="ada")
        ada.write("log", "x\n")
        token = bo.person("cadet")
        fleet.settle(ada, bo)
        bo.stop()
        backup = bo.copy()
        bo.start()
        time.sleep(3)
        bo.cli("people", "remove", "cadet")
        time.sleep(2)
        bo.stop()
        bo.put_back(backup, over=TRIGGER)
        bo.start()
        time.sleep(8)
        try:
            bo.call("/v1/docs/log", token=token)
        except Refused:
            return
        expect(False, "the removed person reads again")


@case
def a_renamed_folder_of_attachments_loses_its_protection():
    """A ship renames it while the office protects it. Control: it has a document too."""
    with Fleet() as fleet:
        ada, cy, sam = fleet.found("ada:office cy:town sam:ship", voters="ada")
        ada.put("manuals/pump.pdf", os.urandom(999))
        if CONTROL:
            ada.write("manuals/x", "Text.\n")
        fleet.settle(ada, cy, sam)
        until("the ship has it", lambda: sam.has("manuals/pump.pdf"))
        fleet.split([sam])
        time.sleep(1)
        ada.cli("folders", "protect", "manuals", "--editors", "office")
        sam.cli("mv", "manuals", "books")
        fleet.heal()
        fleet.settle(ada, cy, sam)
        time.sleep(8)
        until("it has moved", lambda: "books/pump.pdf" in cy.files())
        expect(cy.command("rm", "books/pump.pdf").returncode, "a laptop that is no editor has deleted the manual")


@case
def a_pack_leaves_out_edits_and_says_that_nothing_is_new():
    """The base's laptop that packs holds one folder, and its shipmate is shut. Control: the shipmate runs."""
    with Fleet() as fleet:
        ada = fleet.add("ada", "base")
        ada.cli("voters", "ada")
        for folder in "ab":
            ada.write(folder + "/log", "start\n")
        bo, di = join(fleet, "bo", "base", ada, "--folders", "a"), join(fleet, "di", "camp", ada)
        until("they have their folders", lambda: di.text("b/log") and bo.text("a/log"))
        time.sleep(3)
        fleet.split([di])
        if TRIGGER:
            ada.stop()
        time.sleep(5)
        bo.cli("pack", "--for", "camp", fleet.root / "out")
        di.cli("unpack", fleet.root / "out")
        di.write("b/log", "camp\n")
        ada.start()
        time.sleep(3)
        said = di.cli("pack", "--for", "base", fleet.root / "back")
        ada.cli("unpack", fleet.root / "back")
        time.sleep(2)
        expect("camp" in ada.text("b/log") or "leaves out" in said, said)


if __name__ == "__main__":
    main()
