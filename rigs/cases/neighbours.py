#!/usr/bin/env python3
"""Peers beside a ship whose edits are not home yet. Run from the project's root, after a release build: neighbours.py [CASE…]"""
import shutil

from peers import *
from returns import at_sea, rest, sites


def note(*what):
    print(time.strftime("%T"), *what, flush=True)


def brief(*peers):
    keys = "state confirmed reads_wait stranded in_contact problem waits".split()
    return {p.name: {k: s.get(k) for k in keys} for p in peers for s in [p.status()]}


def all_well(peers, docs, seconds=100):
    def well():
        return all(s["confirmed"] and not s["stranded"] and s["state"] == "member" for s in map(Peer.status, peers)) and all(
            len({r["text"] for r in rs}) == 1 and all(r["fresh"] for r in rs) for d in docs for rs in [[p.call(path(d)) for p in peers]])
    began = time.time()
    expect(soon(well, seconds) , f"not at rest: {brief(*peers)}")
    note(f"at rest after {time.time() - began:.0f} s")


def copy_back(peer):
    shutil.copytree(peer.dir / "data", peer.dir / "copy")
    shutil.rmtree(peer.dir / "data")
    (peer.dir / "copy").rename(peer.dir / "data")


def restart_beside_a_slow_return(has_edit=True):
    """The council works. A ship on a thin link must fetch a large change before it can claim."""
    with sites("base", "camp", "ship", kbit={"ship": 8}) as ps:
        base, camp, ship = ps
        with at_sea([ship], [base, camp]):
            if has_edit:
                ship.write("log", "At sea.\n")
        base.cli("remove", "ship")
        base.write("log", os.urandom(900_000).hex()); base.write("notes", "a\n"); rest(base, camp)
        ship.start()
        until("it is admitted", lambda: ship.standing("ship") == "member" and ship.status()["in_contact"] == 3)
        stop(base, camp); start(base, camp)
        ok = soon(lambda: all(p.call(path("notes"))["confirmed"] for p in (base, camp)), 40)
        expect(ok, "a document that the ship has not edited is not confirmed in 400 s of its clock")
        for p in base, camp:
            status, log = p.cli("status", check=False), p.call(path("log"))
            if has_edit and "At sea." not in log["text"]:
                expect(not log["confirmed"], f"{p.name} confirms the log without the ship's edit")
                expect("edits on ship" in " ".join(status.split()), f"{p.name} does not name the ship: {status}")
        (base.root / "in").mkdir(); (base.root / "in" / "notes").write_text("a\nb\n")
        base.cli("import", base.root / "in", "--replace")


def old_disk_beside_a_slow_return(flaps=True):
    """The camp's disk is a copy. A ship returns through it on a thin link, and its link to the voter comes and goes."""
    with sites("base", "camp", "ship", kbit={"ship": 8}) as ps:
        base, camp, ship = ps
        with at_sea([ship], [base, camp]):
            ship.write("log", "At sea.\n")
        base.cli("remove", "ship")
        base.write("log", os.urandom(1_500_000).hex()); rest(base, camp)
        pause(base); ship.start()
        until("the camp sponsors it", lambda: any("return" in it["what"] for it in camp.status()["waits"]))
        resume(base)
        until("it is admitted", lambda: ship.standing("ship") == "member" and ship.status()["stranded"])
        pause(base); camp.stop(); copy_back(camp); camp.start()
        until("they meet", lambda: camp.status()["in_contact"] == 2 and ship.status()["in_contact"] == 2)
        time.sleep(3); resume(base)
        began, seen = time.time(), ""
        for second in range(90):
            if flaps and second % 20 in (0, 12):
                second and (start if second % 20 == 0 else stop)(base)
            s = camp.status()
            seen += "C" if s["confirmed"] else str(s["in_contact"]) if not soon(camp.text, 0.05) else "r"
            time.sleep(max(0, began + second + 1 - time.time()))
        note(seen, ship.status()["stranded"])
        try:
            camp.text()
        except Refused as why:
            expect(set(seen) & set("Cr"), f"no read for {(time.time() - began) * 10:.0f} s of its clock: {why}")


def needless_claim(mate_types=False, has_more=False):
    """The ship has issued its crew's text again, and is cut off while it sends that. The mate claims with no council in reach."""
    with sites("base", "camp", "ship", "mate", kbit={"ship": 16, "base": 16}) as ps:
        base, camp, ship, mate = ps
        ice = "<Ice>" + os.urandom(60_000).hex() + "\n"
        with at_sea([ship, mate], [base, camp]):
            ship.write("log", ice)
            until("the mate has it", lambda: "<Ice>" in mate.text())
            if has_more:
                ship.stop(); mate.write("notes", "Only the mate has this.\n")
        base.cli("remove", "ship", "mate")
        rest(base, camp)
        start(ship)
        until("the ship has it stranded", lambda: ship.status()["stranded"] or ship.status()["reports"])
        until("the ship has issued it", lambda: (s := ship.status())["state"] == "member" and not s["stranded"])
        pause(ship)
        if "<Ice>" in base.text() + camp.text():
            raise TimeoutError("set-up: it has crossed too soon")
        time.sleep(35)  # The ship's lock-out ends.
        pause(base); start(mate)
        until("the camp sponsors it", lambda: any("return" in it["what"] for it in camp.status()["waits"]))
        pause(mate); resume(base)
        until("the mate is admitted", lambda: camp.standing("mate") == "member")
        base.stop()
        resume(mate)
        until("the mate has it stranded", lambda: mate.status()["stranded"] and mate.standing("mate") == "member")
        if mate_types:
            mate.edit("log", [mate.text().index("<Ice>") + 2, 0, "[mate]"])
        time.sleep(12)
        note([p.status()["stranded"] for p in (camp, mate)])
        resume(ship)
        until("the new version has come", lambda: all("<I" in p.text() and p.status()["stranded"] <= 2 * has_more for p in (camp, mate)))
        camp.edit("log", [camp.text().index("ce>") + 2, 0, "[camp]"])
        until("the mate shows the camp's edit", lambda: "[camp]" in mate.text())
        time.sleep(8)
        base.start()
        until("the base has it", lambda: "[camp]" in base.text())
        rest(*ps)
        all_well(ps, ["log"])
        want = "Day 1.\n<I" + "[mate]" * mate_types + "ce[camp]>" + ice[5:]
        expect(base.text() == want, f"TEXT {base.text()[:60]!r} {len(base.text())}")
        expect(not has_more or all(p.text("notes") == "Only the mate has this.\n" for p in ps), "the rest of the claim is lost")
        note("mate", outcomes(mate), "ship", outcomes(ship))
        expect(not outcomes(camp), f"the camp was never removed, and has reports: {outcomes(camp)}")


def needless_claim_of_a_mate_that_has_typed():
    needless_claim(True)


def carrier_that_heard_the_delete_says_it_stayed(mate_hears=True):
    """A passage has moved, and is typed on from. The shore deletes its new neighbour before the mate brings both home."""
    with sites("base", "ship", "mate", kbit={"base": 16, "ship": 16, "mate": 16}) as ps:
        base, ship, mate = ps
        base.edit("log", [6, 1, " Fog."]); rest(*ps)
        with at_sea([ship], [base, mate]):
            ship.write("log", " Ice" + os.urandom(40_000).hex())
        base.cli("remove", "ship")
        base.edit("log", [6, 5, ""]); rest(base, mate)
        mate.stop(); ship.start()
        until("the ship has issued it", lambda: "Fog" not in ship.text() and ship.standing("ship") == "member"
              and (s := ship.status())["state"] == "member" and not s["stranded"] and s["reports"])
        ship.stop(signal.SIGKILL); pause(base); start(ship, mate)
        until("the mate has the passage", lambda: mate.text().startswith("Day 1. Ice"))
        ship.write("log", " ahead.")
        until("and what follows it", lambda: "ahead" in mate.text())
        ship.stop(signal.SIGKILL); pause(mate); resume(base)
        base.edit("log", [3, 3, ""])
        if mate_hears:
            resume(mate)
            until("the mate has the delete", lambda: " 1." not in mate.text())
        mate.stop(signal.SIGKILL)
        until("both are removed", lambda: base.cli("remove", "ship", "mate") or True)
        rest(base)
        if base.text() != "Day":
            raise TimeoutError("set-up: it has crossed too soon")
        mate.start()
        until("both edits are home", lambda: base.text().endswith(" ahead."))
        rest(base, mate); ship.start()
        until("the ship is back", lambda: base.standing("ship") == "member")
        rest(*ps)
        until("its reports are final", lambda: [it["provisional"] for it in ship.call("/v1/reports")] == [False, False])
        expect(outcomes(ship) == ["moved", "moved"], f"its passage has moved since, and the ship is told {outcomes(ship)}")


if __name__ == "__main__":
    main(restart_beside_a_slow_return, old_disk_beside_a_slow_return, needless_claim, needless_claim_of_a_mate_that_has_typed,
         carrier_that_heard_the_delete_says_it_stayed)
