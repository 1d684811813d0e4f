#!/usr/bin/env python3
"""Faults of removal, return and reports. Run from the project's root, after a release build: returns.py [CASE…]

`returns.py --control [CASE…]` runs each case without its trigger, and all should then hold.
"""
import functools
import random
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from peers import *

SCALE = 10


@contextmanager
def sites(*names, kbit={}):
    """Each name is NAME or NAME@SITE. The first is the founder and the only voter. All hold `log`."""
    with tempfile.TemporaryDirectory() as root:
        peers = [Peer(Path(root), name.split("@")[0], SCALE, PROGRAM) for name in names]
        try:
            for peer, name in zip(peers, names):
                how = ["init"] if peer is peers[0] else ["join", peers[0].cli("invite")]
                peer.set_up(*how, site="site-" + name.split("@")[-1], kbit=kbit.get(peer.name, 100_000))
                until(f"{peer.name} joins", lambda: peer.status()["state"] == "member")
                if peer is peers[0]:
                    peer.cli("voters", peer.name)
            peers[0].write("log", "Day 1.\n")
            rest(*peers)
            yield peers
        finally:
            for peer in peers:
                peer.stop(signal.SIGKILL)


def rest(*peers):
    """Waits until a new deletion has been cleaned away on these peers, which are all the members."""
    peers[0].write("scrap", "x")
    peers[0].edit("scrap", [0, 1, ""])
    is_clean = lambda it: it["state"] == "member" and it["reach"] == "everyone" and not it["markers"]
    until("cleanup", lambda: all(is_clean(peer.status()) and peer.text("scrap") == "" for peer in peers))


def prose(size, seed=1):
    words = random.Random(seed)
    return "".join(f"{words.randrange(10**9):09}\n" for _ in range(size // 10))


@contextmanager
def at_sea(crew, shore):
    """The crew runs and reaches nobody ashore. Afterwards it is stopped, and the shore runs."""
    stop(*crew)
    pause(*shore)
    start(*crew)
    yield
    for peer in crew:
        peer.stop(signal.SIGKILL)
    resume(*shore)


def strand_with_no_council(base, camp, ship, docs, *others):
    """Leaves `ship` a member with a stranded edit in each of `docs`, in contact with `camp` and not with the council.

    Its edits die of a removal. It is admitted again through the camp, and the only voter goes out of contact before the
    ship has heard of that, and so before it can claim.
    """
    with at_sea([ship], [base, camp, *others]):
        for doc in docs:
            ship.write(doc, "At sea.\n")
    base.cli("remove", ship.name)
    rest(base, camp, *others)
    pause(base, *others)
    start(ship)
    until("the ship hears of its removal", lambda: ship.status()["state"] == "removed")
    until("the camp sponsors it", lambda: any("return" in it["what"] for it in camp.status()["waits"]))
    pause(ship)
    resume(base)
    until("the ship is admitted", lambda: camp.standing(ship.name) == "member")
    pause(base)
    resume(ship, *others)
    until("its edits are stranded", lambda: ship.status()["stranded"] == len(docs))


def thin_link_never_brings_it_home(is_removed=True):
    """A ship returns with its log open, on a link too thin for the edits to other documents. Another member is away."""
    with sites("base", "away", "ship", kbit={"ship": 8}) as (base, away, ship):
        with at_sea([ship], [base, away]):
            ship.write("log", "Fire in the hold.\n")
        base.edit("log", [0, 0, "Log. "])
        if is_removed:
            base.cli("remove", "ship")
            rest(base, away)
        stop(away)
        base.edit("log", [0, 0, prose(20_000)])
        base.edit("log", [0, 20_000, ""])
        cut = base.status()["checkpoint"]
        until("a checkpoint has that", lambda: base.status()["checkpoint"] > cut)
        instruments = ((f"instrument-{number % 6}", prose(3_000, number)) for number in range(100_000))

        def under_load(condition, seconds):
            return soon(lambda: base.write(*next(instruments)) or condition(), seconds)

        under_load(lambda: False, 6)
        start(ship)
        with ship.opened("log"):
            if not under_load(lambda: ship.status()["in_contact"] == 2 and ship.standing("ship") == "member", 60):
                raise TimeoutError("set-up: the ship is a member in contact")
            base.edit("log", [0, 0, "Ice ahead. "])
            if not under_load(lambda: "Fire" in base.text() and "Ice ahead" in ship.text(), 120):
                raise Broken(f"after 20 minutes in contact the shore reads {base.text()!r}, and the ship {ship.text()!r}")


def last_edit_never_shows(size=3_000_000):
    """A returned ship cannot reach the council. A member that it does reach makes two edits to a document of 3 MB."""
    with sites("base", "camp", "ship") as (base, camp, ship):
        base.write("manual", prose(size))
        rest(base, camp, ship)
        strand_with_no_council(base, camp, ship, ["manual"])
        camp.write("manual", "Crevasse at mile 3.\n")
        until("the ship shows the first edit", lambda: "Crevasse" in ship.text("manual"))
        camp.write("manual", "Do not use that route.\n")
        until("the second reaches the ship's disk", lambda: camp.status()["reach"] != "this-peer")
        expect(soon(lambda: "Do not use" in ship.text("manual"), 90),
               "after 15 minutes on its clock, in contact all the while, the ship does not show the camp's last edit")


def busy_document_hides_the_others(size=1_200_000):
    """The same ship has a document of 1.2 MB open, in which the camp keeps typing. The camp also edits another."""
    with sites("base", "camp", "ship") as (base, camp, ship):
        base.write("manual", prose(size))
        rest(base, camp, ship)
        strand_with_no_council(base, camp, ship, ["manual", "log"])
        with ship.opened("manual") as page:
            page.setblocking(False)

            def type_until(condition, seconds):
                def step():
                    camp.write("manual", ".")
                    with suppress(BlockingIOError):
                        page.recv(1 << 24)
                    return condition()
                deadline = time.time() + seconds
                while time.time() < deadline and not (is_so := step()):
                    time.sleep(0.01)
                return is_so

            if not type_until(lambda: "..." in ship.text("manual"), 60):
                raise TimeoutError("set-up: the ship shows the camp's typing")
            camp.write("log", "Do not use that route.\n")
            expect(type_until(lambda: "Do not use" in ship.text("log"), 60),
                   "for 10 minutes on its clock the ship shows each keystroke in the manual, and not the edit to the log")


def once_removed_member_is_stranded(was_removed=True):
    """The mate was removed once, and has long been back. Now the ship beside it returns, with no council in reach."""
    with sites("base", "camp", "ship@vessel", "mate@vessel") as (base, camp, ship, mate):
        if was_removed:
            stop(mate)
            base.cli("remove", "mate")
            start(mate)
            until("the mate is back", lambda: base.standing("mate") == "member")
            rest(base, camp, ship, mate)
        strand_with_no_council(base, camp, ship, ["log"], mate)
        camp.edit("log", [0, 0, "Camp. "])
        until("the ship has refreshed its old copy", lambda: "Camp." in ship.text())
        time.sleep(5)
        mate.edit("log", [0, 0, "Fire in the hold. "])
        mate.write("scrap", "y")
        until("the mate and the camp are in contact", lambda: camp.text("scrap") == "y")
        expect(soon(lambda: "Fire" in camp.text(), 60),
               f"the mate is a member, was never away with the ship, and is in contact with the camp. After 10 minutes "
               f"on their clocks the camp lacks its edit, and the mate has {mate.status()['stranded']} stranded")


def saved_delete_comes_back(has_base=True):
    """A client deletes a line from the version that it read. A thief's delete of that line has arrived meanwhile."""
    with sites("base", "ship", "thief") as (base, ship, thief):
        base.write("log", "Route is safe.\n")
        rest(base, ship, thief)
        stop(ship, thief)
        pause(base)
        start(ship, thief)
        read = ship.call(path("log"))
        delete = {"id": "mine", "base": read["version"], "patches": [[7, 15, ""]]}
        if has_base:
            thief.edit("log", [7, 15, ""])
            until("the ship has the thief's delete", lambda: ship.text() == "Day 1.\n")
        try:
            ship.call(path("log") + "/edits", delete)
        except Refused:
            return
        for peer in (ship, thief):
            peer.stop(signal.SIGKILL)
        resume(base)
        if "safe" not in base.text():
            raise TimeoutError("set-up: the base has heard of a delete")
        base.cli("revoke", "thief")
        start(ship)
        rest(base, ship)
        expect("safe" not in base.text() or outcomes(ship),
               f"the delete was saved, the fleet reads {base.text()!r}, and the ship has no report")


def deleted_text_shows_again(mate_carries=True):
    """A ship deletes what a thief wrote. The thief is revoked, and the ship's mate carries that delete home first."""
    with sites("base", "camp", "ship", "mate", "thief") as (base, camp, ship, mate, thief):
        with at_sea([ship, mate, thief], [base, camp]):
            thief.write("log", "Route is safe.\n")
            until("the ship has it", lambda: "safe" in ship.text())
            ship.edit("log", [7, 14, ""])
            until("the mate has the delete", lambda: mate.text() == "Day 1.\n\n")
            stop(mate)
            ship.write("log", "Ice.\n")
        base.cli("revoke", "thief")
        if mate_carries:
            start(mate)
            until("the mate has withdrawn it", lambda: mate.text() == "Day 1.\n")
            until("the mate has carried it", lambda: mate.status()["stranded"] == 0)
            mate.edit("log", [0, 0, "Mate. "])
            until("the camp has that", lambda: "Mate." in camp.text())
            stop(mate)
        camp.edit("log", [0, 0, "Camp. "])
        until("the camp has read of it all", lambda: camp.standing("thief") == "revoked")
        pause(base)
        start(ship)
        until("the ship shows the camp's edit", lambda: "Camp." in ship.text())
        expect(not soon(lambda: "safe" in ship.text(), 5), f"the ship deleted that line, and now reads {ship.text()!r}")


def retired_laptop_says_exact(retires=True):
    """A removed ship edits a line that the shore deletes. Its mate carries that home. The ship is retired, and switched on."""
    with sites("base", "away", "ship", "mate") as (base, away, ship, mate):
        base.write("valves", "Tank 2: OPEN\nTank 3: OPEN\n")
        rest(base, away, ship, mate)
        with at_sea([ship, mate], [base, away]):
            ship.edit("valves", [21, 4, "CLOSED"])
            until("the mate has it", lambda: "CLOSED" in mate.text("valves"))
        stop(away)
        base.cli("remove", "ship", "mate")
        base.edit("valves", [13, 13, ""])
        start(mate)
        until("the mate has delivered it", lambda: base.text("valves") == "Tank 2: OPEN\nCLOSED")
        cut = base.status()["checkpoint"]
        base.write("scrap", "y")
        until("a checkpoint has it", lambda: base.status()["checkpoint"] > cut)
        if retires:
            base.cli("retire", "ship")
        start(ship)
        until("the ship reports", lambda: outcomes(ship))
        is_settled = lambda: not any(it["outcome"] == "exact" and not it["provisional"] for it in ship.call("/v1/reports"))
        expect(soon(is_settled, 20), f"the fleet reads {base.text('valves')!r}, and the report says {outcomes(ship)} for good")


def carried_edits_are_called_exact(mate_is_first=True):
    """Ship and shore both delete one line, and the ship first edits it. The ship's mate comes home before the ship does."""
    with sites("base", "away", "ship", "mate") as (base, away, ship, mate):
        base.write("valves", "Tank 2: OPEN\nTank 3: OPEN\n")
        rest(base, away, ship, mate)
        with at_sea([ship, mate], [base, away]):
            ship.edit("valves", [21, 0, "CLOSED"])
            ship.edit("valves", [13, 8, ""])
            until("the mate has both", lambda: "\nCLOSED" in mate.text("valves"))
        stop(away)
        base.cli("remove", "ship", "mate")
        base.edit("valves", [13, 13, ""])
        start(mate)
        until("the mate has delivered them", lambda: base.text("valves") == "Tank 2: OPEN\nCLOSED")
        if mate_is_first:
            start(away)
            rest(base, away, mate)
        start(ship)
        until("the ship reports", lambda: len(outcomes(ship)) == 2)
        # Only once cleanup has taken the markers may a report say that it cannot tell.
        true = [["moved", "already-gone"]] + [["unchecked", "unchecked"]] * mate_is_first
        expect(soon(lambda: outcomes(ship) in true, 20),
               f"the shore had deleted the insert's neighbour and all of the delete's text, and the reports say {outcomes(ship)}")


def returned_member_cannot_deliver(has_council=False):
    """A member that has returned is in contact with another, and neither with the council."""
    with sites("base", "camp", "ship") as (base, camp, ship):
        strand_with_no_council(base, camp, ship, ["log"])
        if has_council:
            resume(base)
        ship.write("log", "Fire in the hold.\n")
        ship.write("scrap", "y")
        until("the ship and the camp are in contact", lambda: camp.text("scrap") == "y")
        expect(soon(lambda: "Fire" in camp.text(), 60),
               "after 10 minutes on their clocks the camp lacks an edit that the ship made as a member, in contact with it")


def own_log_comes_home_last(shore_edits_it=False):
    """A removed ship returns on a thin link, with its own log open. Ashore, only another document has changed, by much."""
    with sites("base", "ship", kbit={"ship": 8}) as (base, ship):
        with at_sea([ship], [base]):
            ship.write("log", "Fire in the hold.\n")
        base.cli("remove", "ship")
        base.write("soundings", prose(6_000_000))
        if shore_edits_it:
            base.edit("log", [0, 0, "Log. "])
        rest(base)
        start(ship)
        with ship.opened("log"):
            until("the ship is admitted", lambda: base.standing("ship") == "member")
            expect(soon(lambda: "Fire" in base.text(), 90),
                   f"after 15 minutes in contact the shore lacks the ship's one edit to its open document, and the "
                   f"ship has {ship.status()['stranded']} stranded")


def crew_is_split_by_a_short_pass(one_is_back=True):
    """A crew is removed together. One laptop is on during the next pass, and the other is switched on after it."""
    with sites("base", "camp", "ship@vessel", "mate@vessel") as (base, camp, ship, mate):
        stop(ship, mate)
        base.cli("remove", "ship", "mate")
        rest(base, camp)
        if not one_is_back:
            pause(base)
        start(ship)
        until("the ship has heard", lambda: ship.status()["epoch"] >= camp.status()["epoch"])
        if one_is_back:
            until("the ship is back", lambda: base.standing("ship") == "member")
            rest(base, camp, ship)
        pause(base, camp)
        start(mate)
        until("the mate has heard", lambda: mate.status()["state"] == "removed")
        mate.write("log", "Fire in the hold.\n")
        expect(soon(lambda: "Fire" in ship.text(), 60), "after 10 minutes on their clocks the ship lacks its mate's edit")


def empty_edit_has_a_length(patches=()):
    """An edit that changes nothing."""
    with sites("base") as (base,):
        ids = base.call(path("log") + "/edits", {"id": "nothing", "patches": patches})["ids"]
        expect(int(ids.split(":")[2]) == max(1, len(patches)), f"its ids are {ids}")


CONTROLS = {
    thin_link_never_brings_it_home: {"is_removed": False},
    last_edit_never_shows: {"size": 3_000},
    busy_document_hides_the_others: {"size": 3_000},
    once_removed_member_is_stranded: {"was_removed": False},
    saved_delete_comes_back: {"has_base": False},
    deleted_text_shows_again: {"mate_carries": False},
    retired_laptop_says_exact: {"retires": False},
    carried_edits_are_called_exact: {"mate_is_first": False},
    returned_member_cannot_deliver: {"has_council": True},
    own_log_comes_home_last: {"shore_edits_it": True},
    crew_is_split_by_a_short_pass: {"one_is_back": False},
    empty_edit_has_a_length: {"patches": [[0, 0, "x"]]},
}

if __name__ == "__main__":
    cases = list(CONTROLS)
    if "--control" in sys.argv:
        sys.argv.remove("--control")
        cases = [functools.update_wrapper(functools.partial(case, **CONTROLS[case]), case) for case in cases]
    main(*cases)
