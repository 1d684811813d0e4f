"""Attachments when laptops are replaced, revoked or removed."""

import os
import shutil
import time

from runner import CONTROL, case, main

# isort: split
from laptop import soon
from peers import expect, until
from relayed import Fleet


def join(fleet, name, site, sponsor, *flags):
    peer = fleet.laptop(name, site)
    peer.set_up("join", sponsor.cli("invite", "--operator"), *flags)
    peer.start()
    until(f"{name} joins", lambda: peer.status()["state"] == "member")
    return peer


@case
def a_retired_laptop_counts_as_a_copy():
    """The metered camp's laptop is replaced, and its successor fetches nothing. Control: it is kept, and is a copy."""
    with Fleet() as fleet:
        ada = fleet.add("ada", "base")
        bo = join(fleet, "bo", "camp", ada, "--metered")
        bo.put("ice/core.pdf", os.urandom(50_000))
        until("the base has it", lambda: ada.has("ice/core.pdf") and bo.status()["reach_with_files"] == "everyone")
        if not CONTROL:
            ada.cli("retire", "bo")
            bo.stop()
            shutil.rmtree(bo.dir)
            bo = join(fleet, "bo", "camp", ada, "--metered")
        fleet.settle(ada, bo)
        expect(soon(lambda: bool(ada.metric("unsent")) != bo.has("ice/core.pdf"), 10), ada.cli("status"))


@case
def a_returned_crew_keeps_an_emptied_file():
    """The ship returns just after the bytes have gone ashore. Control: it returns a minute later."""
    with Fleet() as fleet:
        ada, cy, bo, mate = fleet.found("ada:a cy:a bo:ship mate:ship", voters="ada cy")
        ada.write("log", "Day 0. Day 1.\n")
        paths = [f"crew{n}/passport.pdf" for n in range(4)]
        for path in paths:
            ada.put(path, os.urandom(9999))
        until("the ship has them", lambda: bo.has(*paths) and mate.has(*paths))
        for path in paths:
            ada.cli("rm", path)
        fleet.settle(ada, cy, bo, mate)
        fleet.split([bo, mate])
        ada.cli("remove", "--site", "ship")
        for n in range(4):
            bo.put(f"crew{n}/other.pdf", os.urandom(500))
        ada.cli("trash", "empty", "--yes")

        def copies(*peers):
            return [file for it in peers for file in it.dir.glob("attachments/*-9999")]

        until("the bytes go ashore", lambda: not copies(ada, cy))
        time.sleep(6 if CONTROL else 0)
        fleet.heal()
        fleet.cleanup_passes(ada, cy, bo, mate)
        expect(soon(lambda: not copies(bo, mate), 30), f"the ship keeps {len(copies(bo, mate))} of 8")


@case
def bring_home_leaves_a_file_behind_a_rename():
    """A fork's abandoned side renames a folder in which this side attaches a file. Control: this side renames it."""
    with Fleet() as fleet:
        ada, cy, bo = fleet.found("ada:rothera cy:rothera bo:vessel", voters="ada cy", operators="bo")
        ada.write("m/log", "Day 1.\n")
        ada.put("m/a.pdf", b"a" * 999)
        fleet.settle(ada, cy, bo)
        until("bo has it", lambda: bo.has("m/a.pdf"))
        fleet.split([ada, cy], [bo])
        bo.cli("restore-council", "--reason", "the base is silent", "--yes")
        ada.put("m/shore.pdf", b"s" * 999)
        (ada if CONTROL else bo).cli("mv", "m", "manual")
        bo.stop()
        fleet.heal()
        ada.cli("retire", "bo")
        ada.command("bring-home", bo.dir)
        expect(soon(lambda: "manual/shore.pdf" in ada.files(), 15), ada.cli("files"))


if __name__ == "__main__":
    main()
