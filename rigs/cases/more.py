#!/usr/bin/env python3
"""Bugs in give-ups, write-offs, moved folders and returns, at 0d7b917.

Run from the project's root, after a release build: more.py [CASE…]
With CONTROL=1 every case runs without its trigger, and must hold.
"""
import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager

from peers import *
from council import SHORE, a_week_passes, back_up, has_forked, is_anywhere, put_back
from known import flip_past_parity

TRIGGER = not os.environ.get("CONTROL")


def join_at(peers, name, site):
    peer = join(peers, name, site)
    until(f"{name} has the log", peer.text)
    return peer


def is_damaged(peer):
    """Damage is only known once the log has been read."""
    soon(peer.text, 0.05)
    return "log" in peer.status()["damaged"]


def damage(peer, text):
    """One bit past parity in this text. The peer is started again, and notices."""
    flip_past_parity(peer, text)
    start(peer)
    until("the damage shows", lambda: is_damaged(peer))


def has_anywhere(text, peer):
    return soon(lambda: text in peer.text(), 0.05) or text in json.dumps([peer.call("/v1/reports"), peer.call("/v1/losses")])


# Give-ups and write-offs


def give_up_drops_a_carried_log(carries_only=TRIGGER):
    """A laptop dies at sea, and is retired. Its shipmate brings its entries home, where the log is damaged, and is given up.

    A hut is away meanwhile, or the log would be pieced together first. In the control the shipmate has typed one character in that log too."""
    with fleet("a", voters=["a"]) as peers:
        a, dead, mate = peers[0], join_at(peers, "dead", "ship"), join_at(peers, "mate", "ship")
        hut = join_at(peers, "hut", "hut")
        clean_up(a, dead, mate, hut)
        stop(dead, mate)
        a.cli("retire", "dead")
        a.cli("remove", "mate")
        a.write("log", line := os.urandom(16).hex() + "\n")
        clean_up(a, hut)
        stop(a, hut)
        start(dead, mate)
        dead.write("log", "Three weeks of soundings.\n")
        until("the mate has them", lambda: "soundings" in mate.text())
        if not carries_only:
            mate.write("log", ".")
        stop(dead, mate)
        start(a)
        damage(a, line)
        start(mate)
        if not soon(lambda: a.standing("mate") == "member", 10):
            a.cli("restore-council", "--reason", "as status says", "--yes")
        until("the mate is admitted", lambda: a.standing("mate") == "member" and mate.status()["state"] != "removed")
        time.sleep(10)
        a.cli("give-up", "log")
        start(hut)
        until("the mate is home", lambda: mate.status()["state"] == "member" and mate.call("/v1/losses") and mate.text() == a.text())
        clean_up(a, mate, hut)
        expect(soon(lambda: any(has_anywhere("soundings", peer) for peer in (a, mate)), 10),
               f"the entries are in no text and no report; the mate's losses have {[it['text'] for it in mate.call('/v1/losses')]}")


def give_up_of_a_large_document(is_large=TRIGGER):
    """The damage is in the first line. 9 MB that follow are sound. The control has 6."""
    with fleet("a", "b", "c", voters=("a", "b", "c")) as (a, b, c):
        stop(c)
        a.cli("retire", "c")
        a.write("log", line := os.urandom(16).hex() + "\n")
        clean_up(a, b)
        stop(b)
        for _ in range(9 if is_large else 6):
            a.write("log", os.urandom(500_000).hex() + "\n")
        for peer in (b, a):
            flip_past_parity(peer, line)
        start(a, b)
        until("the damage shows", lambda: is_damaged(a))
        try:
            a.cli("give-up", "log")
        except Refused as said:
            if not is_damaged(a):
                raise Broken(f"the document now has {len(a.text())} characters, after “{str(said).strip()}”")


def write_off_goes_by_an_old_word(said_so_before=TRIGGER):
    """Both voters lose a cut that only the ship has. The camp tells them that it lacks it too, and later gets it from the ship.

    The ship is then lost, and retired, while the camp is away. In the control the voters restart, and so forget its word."""
    with fleet("a", "b", "ship", "camp", voters=("a", "b")) as (a, b, ship, camp):
        stop(camp)
        before = a.status()["checkpoint"]
        a.write("log", os.urandom(300_000).hex() + "\nSoundings.\n")
        until("a cut has it", lambda: "Soundings" in ship.text() and ship.status()["held"] > before)
        time.sleep(5)
        stop(ship)
        camp.configure(down_kbit=22)
        start(camp)
        until("the camp reads of it", lambda: camp.call("/v1/holdings")["ledger"] >= a.call("/v1/holdings")["ledger"] > before)
        stop(a, b, camp)
        for voter in (a, b):
            shutil.rmtree(voter.dir / "data")
        camp.configure(down_kbit=100_000)
        start(a, b, camp)
        until("they have a log again", lambda: a.text() and b.text())
        a.cli("restore-council", "--reason", "both disks are lost", "--yes")
        time.sleep(12)
        for voter in (a, b):
            voter.process.send_signal(signal.SIGSTOP) if said_so_before else voter.stop()
        start(ship)
        until("the camp has it", lambda: "Soundings" in camp.text())
        stop(ship, camp)
        for voter in (a, b):
            voter.process.send_signal(signal.SIGCONT) if said_so_before else voter.start()
        a.cli("retire", "ship")
        is_written_off = soon(lambda: any(it["event"] == "lost" for it in a.call("/v1/fleet")["history"]), 30)
        start(camp)
        expect(soon(lambda: "Soundings" in a.text(), 40),
               f"written off while a member that had it was away: {is_written_off}; the camp still shows it: {'Soundings' in camp.text()}, "
               f"and has it as a report: {'Soundings' in json.dumps(camp.call('/v1/losses'))}")


# Backups


@contextmanager
def fleet_goes_back_to_monday():
    """Everyone is backed up on Monday. The cases back the laptop up again on Friday, and then put the whole fleet back to Monday."""
    with fleet(*SHORE, "laptop", voters=SHORE) as peers:
        peers[0].write("manual", "Torque: 120 Nm.\n")
        clean_up(*peers)
        back_up(*peers)
        yield peers


def put_the_fleet_back(*peers):
    """As operating.md says: a council of copies goes on once an operator has restored it."""
    put_back(*peers)
    voters = peers[0].voters()
    peers[0].cli("restore-council", "--reason", "put back", "--yes")
    until("the voters sit again", lambda: peers[0].voters() == voters)


def keep_fridays(laptop):
    stop(laptop)
    shutil.copytree(laptop.dir, f"{laptop.dir}.friday")


def laptop_dies(laptop, backup):
    stop(laptop)
    shutil.rmtree(laptop.dir)
    shutil.copytree(f"{laptop.dir}.{backup}", laptop.dir)
    start(laptop)


def one_laptops_backup_wipes_the_fleets_edits(takes_the_newest=TRIGGER):
    """After that, somebody writes, and everyone has it. Then the laptop, which does not vote, is put back from its newest backup."""
    with fleet_goes_back_to_monday() as peers:
        a, b, c, laptop = peers
        a_week_passes(a, b, c)
        clean_up(*peers)
        keep_fridays(laptop)
        put_the_fleet_back(*peers)
        a.write("log", "Written after the restore.\n")
        clean_up(*peers)
        laptop_dies(laptop, "friday" if takes_the_newest else "backup")
        soon(lambda: a.text() == laptop.text() or has_forked(*peers), 40)
        time.sleep(15)
        expect(is_anywhere("after the restore", *peers), "a saved edit that had reached everyone is on no peer and in no report; "
                                                         f"the problems are {[peer.status()['problem'] for peer in peers]}")


def one_laptops_backup_differs_for_good(takes_the_newest=TRIGGER):
    """The same, but so much later that the fleet's ledger is the longer one. The laptop had an edit on Friday."""
    with fleet_goes_back_to_monday() as peers:
        a, b, c, laptop = peers
        laptop.edit("manual", [8, 3, "140"])
        clean_up(laptop, a, b, c)
        keep_fridays(laptop)
        put_the_fleet_back(*peers)
        a_week_passes(a, b, c)
        laptop_dies(laptop, "friday" if takes_the_newest else "backup")
        until("it catches up", lambda: "Entry 11" in laptop.text() or has_forked(*peers))
        is_cleaned_up(*peers, seconds=20)
        expect(soon(lambda: a.text("manual") == laptop.text("manual") or has_forked(*peers), 30),
               f"a reads {a.text('manual')!r}, and the laptop {laptop.text('manual')!r}, confirmed: {laptop.status()['confirmed']}; "
               f"their holdings are equal: {a.call('/v1/holdings') == laptop.call('/v1/holdings')}")


# Forks


@contextmanager
def forked():
    """The ship's operator restores a council that is alive. Each side has gone on."""
    with fleet(*SHORE, "ship", voters=SHORE, operators=("ship",)) as peers:
        a, b, c, ship = peers
        a.write("valves", "Fuel valve\nOPEN\nSea cock\nSHUT\n")
        clean_up(*peers)
        stop(ship)
        before = a.status()["checkpoint"]
        a.write("log", "Day 2.\n")
        until("the council goes on", lambda: a.status()["checkpoint"] > before)
        stop(a, b, c)
        start(ship)
        ship.cli("restore-council", "--reason", "no answer", "--yes")
        yield peers


def way_out_of_a_fork_drops_an_edit(repeats_a_line=TRIGGER):
    """The four steps under "A lost council". The side that is given up had changed a line to one that stands elsewhere too."""
    with forked() as (a, b, c, ship):
        ship.edit("valves", [11, 4, "SHUT" if repeats_a_line else "CLOSED"])
        start(a, b, c)
        until("the fork is seen", lambda: has_forked(ship))
        ship.cli("export", folder := ship.root / "rescued")
        stop(ship)
        a.cli("retire", "ship")
        ran = subprocess.run([PROGRAM, "import", folder, "--dir", a.dir], capture_output=True, text=True, timeout=120)
        said = (ran.stdout + ran.stderr).strip()
        expect("valves" in said or "OPEN" not in a.text("valves"), f"the fleet reads {a.text('valves')!r}, and import says only “{said}”")


def fork_is_never_named(removes=TRIGGER):
    """In a long outage, each of two operators restores the council, and removes the other. Then they are in reach again."""
    with fleet("a", "b", operators=("b",)) as (a, b):
        until("both sit", lambda: a.voters() == b.voters() == ["a", "b"])
        clean_up(a, b)
        stop(a, b)
        for peer, other in ((a, b), (b, a)):
            start(peer)
            peer.cli("restore-council", "--reason", "no answer", "--yes")
            if removes:
                peer.cli("remove", other.name)
            stop(peer)
        start(a, b)
        b.write("log", "Soundings.\n")
        expect(soon(lambda: has_forked(a, b) or "Soundings" in a.text(), 90),
               f"after 15 minutes neither has returned; b's edit has the reach {b.status()['reach']!r}; "
               f"problems and waits: {[(peer.status()['problem'], peer.status()['waits']) for peer in (a, b)]}")


# Returns


def retired_laptop_locks_its_crew_out(left_on=TRIGGER):
    """A removed laptop is admitted, and retired while it fetches a document. It stays on, and its shipmate wants to return.

    In the control it is restarted first."""
    with fleet("a", voters=["a"]) as peers:
        a, first, mate = peers[0], join_at(peers, "first", "ship"), join_at(peers, "mate", "ship")
        clean_up(a, first, mate)
        stop(first, mate)
        a.cli("remove", "first", "mate")
        a.write("chart", os.urandom(1_000_000).hex())
        clean_up(a)
        first.configure(down_kbit=88)
        start(first)
        until("it is admitted", lambda: first.status()["state"] == "rejoining")
        time.sleep(2)
        a.cli("retire", "first")
        until("it is told", lambda: first.status()["state"] == "retired")
        if not left_on:
            stop(first)
            start(first)
        start(mate)
        mate.write("log", "Soundings.\n")
        expect(soon(lambda: "Soundings" in a.text(), 120),
               f"after 20 minutes the mate is {mate.status()['state']}, and says {[it['reason'] for it in mate.status()['waits']]}")


def claims_in_batches_lock_a_mate_out(in_batches=TRIGGER):
    """A gateway fetches 100 documents over a thin link, claims its edits to them as they come, and is shut before most have left.

    Its shipmate has them all, and a good link. In the control the gateway's downlink is fast, so it claims once."""
    with fleet("a", voters=["a"]) as peers:
        a, gateway, mate = peers[0], join_at(peers, "gateway", "ship"), join_at(peers, "mate", "ship")
        docs = [f"station-{number}" for number in range(100)]
        for doc in docs:
            a.write(doc, "Cast 1.\n")
        clean_up(a, gateway, mate)
        stop(gateway, mate)
        a.cli("remove", "gateway", "mate")
        for doc in docs:
            a.write(doc, os.urandom(20_000).hex() + "\n")
        clean_up(a)
        a.process.send_signal(signal.SIGSTOP)
        start(gateway, mate)
        for doc in docs:
            gateway.write(doc, os.urandom(20_000).hex() + "\nCast 2.\n")
        has_all = lambda peer: all("Cast 2" in peer.text(doc) for doc in docs)
        until("the mate has them", lambda: has_all(mate))
        stop(gateway, mate)
        gateway.configure(up_kbit=8, down_kbit=32 if in_batches else 100_000)
        a.process.send_signal(signal.SIGCONT)
        start(gateway)
        until("it has issued them again", lambda: len(gateway.call("/v1/reports")) == len(docs), 200)
        stop(gateway)
        start(mate)
        expect(soon(lambda: time.sleep(2) or has_all(a), 48),
               f"after 8 minutes the shore lacks {sum('Cast 2' not in a.text(doc) for doc in docs)} of its edits; "
               f"the mate says {[it['reason'] for it in mate.status()['waits']]}")


# Folders and pipes


def original_folder_comes_back(was_moved=TRIGGER):
    """The only voter is moved to another machine, as the manual says. That one dies, and the first is switched on again.

    In the control a copy of the first one's folder is put back instead."""
    with fleet("a") as peers:
        (a,) = peers
        stop(a)
        original, a.dir = a.dir, a.dir.with_name("new-machine")
        shutil.copytree(original, a.dir)
        start(a)
        a.cli("restore-council", "--reason", "moved", "--yes")
        ship = join(peers, "ship")
        a.write("log", "Day 2.\n")
        clean_up(a, ship)
        stop(a, ship)
        a.dir = original if was_moved else shutil.copytree(original, original.with_name("put-back"))
        start(a)
        a.write("log", "Day 3.\n")
        is_cleaned_up(a, seconds=20)
        confirmed = a.status()["confirmed"]
        start(ship)
        met = soon(lambda: "Day 3" in ship.text() or has_forked(a, ship), 40)
        expect(not confirmed and not has_forked(a, ship),
               f"it calls its old text confirmed: {confirmed}; the fleet has forked: {has_forked(a, ship)}; they met: {met}")


def append_drops_its_input(terminated=TRIGGER):
    """An instrument's lines wait in `append` while the peer is stopped. Then both services are restarted."""
    with fleet("a") as (a,):
        append = subprocess.Popen([PROGRAM, "append", "log", "--dir", a.dir], stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            print("Reading 0.", file=append.stdin, flush=True)
            until("it works", lambda: "Reading 0." in a.text())
            stop(a)
            for number in range(1, 101):
                print(f"Reading {number}.", file=append.stdin, flush=True)
            time.sleep(2)
            if terminated:
                append.terminate()
            start(a)
            said = append.communicate(timeout=60)[1]
        finally:
            append.kill()
        expect("Reading 100." in a.text() or "tried again" not in said.strip().splitlines()[-1],
               f"{101 - a.text().count('Reading')} lines are gone, and its last words are “{said.strip()[-60:]}”")


if __name__ == "__main__":
    main(give_up_drops_a_carried_log, one_laptops_backup_wipes_the_fleets_edits, one_laptops_backup_differs_for_good,
         way_out_of_a_fork_drops_an_edit, retired_laptop_locks_its_crew_out, fork_is_never_named, write_off_goes_by_an_old_word,
         original_folder_comes_back, append_drops_its_input, give_up_of_a_large_document, claims_in_batches_lock_a_mate_out)
