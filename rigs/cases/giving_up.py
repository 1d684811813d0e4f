#!/usr/bin/env python3
"""Give-ups that are interrupted, late or run again, and a write-off. From the project's root, after a release build: giving_up.py [CASE…]

Each case has a keyword argument that takes its trigger away. CONTROL=1 runs the cases that way, and they must then hold.
"""
import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager

from known import SHORE, flip_past_parity, reports, without_its_trigger
from peers import *

LINE = "Sound entry.\n"


def is_damaged(peer, doc="log"):
    soon(lambda: peer.text(doc) or True, 0.05)
    return doc in peer.status()["damaged"]


def begin(peer, *args):
    """A command that Ctrl-C would end, even if this script runs in the background."""
    return subprocess.Popen([PROGRAM, *args, "--dir", peer.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))


def interrupt(command, after):
    time.sleep(after)
    command.send_signal(signal.SIGINT)
    command.wait()


@contextmanager
def hopeless(*docs):
    """These documents are damaged on the voters and in the office. The camp has good copies, and is off."""
    with fleet(*SHORE, "office", "camp", voters=SHORE, operators=["office"]) as (a, b, c, office, camp):
        lost = os.urandom(16).hex()
        for doc in docs:
            a.write(doc, lost)
        clean_up(*(peers := (a, b, c, office)), camp)
        stop(camp)
        for doc in docs:
            a.write(doc, LINE)
        until("it spreads", lambda: all(LINE in peer.text(doc) for peer in peers for doc in docs))
        stop(*peers)
        start(*peers)
        for peer in peers:
            flip_past_parity(peer, lost)
        start(*peers)
        until("the damage shows", lambda: all([is_damaged(peer, doc) for peer in peers for doc in docs]))
        office.cli("invite")
        time.sleep(3)
        yield a, b, c, office, camp


def interrupted_give_up_goes_on(is_begun=True):
    """The council is out of reach. The operator starts a give-up, thinks better of it, and presses Ctrl-C."""
    with hopeless("log") as (a, b, c, office, camp):
        stop(a, b, c)
        until("it is alone", lambda: office.status()["in_contact"] == 1)
        time.sleep(5)
        if is_begun:
            interrupt(begin(office, "give-up", "log", "--wait", "10m"), after=3)
        time.sleep(5)
        start(a, b, c)
        office.cli("invite")
        time.sleep(8)
        start(camp)
        time.sleep(10)
        given_up = [it["text"] for it in camp.call("/v1/losses") if it["kind"] == "given-up"]
        expect(not given_up, f"the camp's good copy is now a loss: {given_up}")
        expect(camp.text().startswith("Day 1.\n") and len(camp.text()) >= 7 + 32, f"the camp reads {camp.text()!r}")


def interrupted_give_up_holds_up_the_next(is_behind=True):
    with hopeless("log") as (a, b, c, office, camp):
        stop(a, b, c)
        if is_behind:
            interrupt(begin(office, "give-up", "log"), after=2)
        began = time.time()
        office.cli("give-up", "log", "--wait", "1s", check=False)
        expect(time.time() - began < 10, f"--wait 1s took {time.time() - began:.0f} s")


def second_give_up_stops_at_what_is_done(names_both=True):
    """The first document is done. The second is not."""
    with hopeless("log", "ice") as (a, b, c, office, camp):
        office.cli("give-up", "log")
        time.sleep(3)
        office.cli("give-up", *["log"] * names_both, "ice", check=False)
        expect(office.text("ice") == office.text() == LINE, f"they read {office.text()!r} and {office.text('ice')!r}")


def second_give_up_brings_deleted_text_back(is_run=True):
    with hopeless("log") as (a, b, c, office, camp):
        office.cli("give-up", "log")
        until("it spreads", lambda: a.text() == LINE)
        a.edit("log", [0, len(LINE), ""])
        until("it spreads", lambda: office.text() == "")
        time.sleep(3)
        if is_run:
            office.cli("give-up", "log", check=False)
        time.sleep(2)
        expect(a.text() == "", f"deleted text is back: {a.text()!r}")


def agree_late(a, b, c, office, is_interrupted):
    """The voters answer the empty motion, and are paused before the real one. This leaves the office paused, before it hears."""
    is_agreed = lambda: not any(map(is_damaged, (a, b, c)))
    # A program that sends no empty motion is late at the first try.
    pause(a, b, c)
    office.cli("give-up", "log", "--wait", "1s", check=False)
    pause(office)
    resume(a, b, c)
    if soon(is_agreed, 8):
        return
    resume(office)
    office.cli("invite")
    time.sleep(3)
    pause(a, b, c)
    command = begin(office, "give-up", "log", "--wait", "60s" if is_interrupted else "3s")
    for running, paused, seconds in (([office], [], 0.4), ([a, b, c], [office], 0.6), ([office], [a, b, c], 0.4)):
        pause(*paused)
        resume(*running)
        time.sleep(seconds)
    interrupt(command, after=0) if is_interrupted else command.wait()
    time.sleep(0.2)
    pause(office)
    resume(a, b, c)
    until("it is agreed", is_agreed, 20)
    until("it was late", lambda: command.returncode, 1)
    expect(not soon(lambda: a.text() == "", 1), "it reads empty")


def colleague_puts_the_text_back(is_interrupted, is_apart):
    """A give-up is agreed after its command has ended. A colleague who finds the log empty fills it, and is out of reach when the peer hears."""
    with hopeless("log") as (a, b, c, office, camp):
        agree_late(a, b, c, office, is_interrupted)
        if is_apart:
            stop(b)
            pause(a, c)
            start(b)
        if soon(lambda: b.text() == "", 1):
            b.write("log", LINE)
        time.sleep(2)
        stop(b)
        resume(a, c, office)
        time.sleep(12)
        start(b)
        until("they agree", lambda: b.status()["confirmed"] and LINE in b.text() == office.text())
        time.sleep(3)
        expect(b.text() == LINE, f"everyone reads {b.text()!r}")


def late_give_up_doubles_its_text(is_apart=True):
    colleague_puts_the_text_back(False, is_apart)


def interrupted_give_up_doubles_its_text(is_interrupted=True):
    colleague_puts_the_text_back(is_interrupted, True)


def late_give_up_cannot_be_finished(is_killed=True):
    """The text arrives though the command has ended, and the office is killed."""
    with hopeless("log") as (a, b, c, office, camp):
        agree_late(a, b, c, office, False)
        resume(office)
        until("it hears", lambda: not is_damaged(office))
        time.sleep(8)
        if is_killed:
            office.stop(signal.SIGKILL)
            start(office)
        expect(soon(lambda: a.text() == LINE, 30), f"everyone reads {a.text()!r}")


def sound_author_is_not_told_of_a_move(is_compacted=True):
    """The voter's base is damaged. The author of an edit behind the lost text is off, with a sound disk."""
    with fleet("a", "b", "ship", voters=["a"]) as (a, b, ship):
        stop(ship)
        a.write("log", paste := os.urandom(100_000).hex())
        until("it spreads", lambda: paste in b.text())
        time.sleep(20)
        a.edit("log", [0, 0, "Title\n"])
        until("it spreads", lambda: a.text() == b.text())
        time.sleep(3)
        seen = b.status()["checkpoint"]
        b.write("log", entry := "Day 3." * (15_000 if is_compacted else 1))
        while b.status()["checkpoint"] == seen:  # With no pause, so that the voter has not compacted it.
            pass
        a.stop(signal.SIGKILL)
        time.sleep(20)
        stop(b)
        start(a)
        flip_past_parity(a, paste[1000:1016])
        start(a, ship)
        time.sleep(15)
        for _ in range(3):
            if is_damaged(a):
                a.cli("restore-council", "--reason", "damage", "--yes", check=False)
                time.sleep(10)
        start(b)
        until("all are sound", lambda: a.text() == b.text() == ship.text())
        until("its edit has moved", lambda: paste not in b.text() and entry in b.text(), 1)
        expect(soon(lambda: reports(b), 20), "its edit has moved, and it has no report")


def write_off_elsewhere_doubles_a_retry(is_damaged=True):
    """A member loses its disk, and the voter's `log` is written off. The member's append to another document is sound, and retried."""
    with fleet("a", "b", "ship", voters=["a"]) as (a, b, ship):
        b.write("fuel", "Fuel.\n")
        until("everyone holds it", lambda: b.status()["reach"] == "everyone")
        stop(ship)
        b.call(path("fuel") + "/append", request := {"id": "drawn", "text": LINE})
        a.write("log", paste := os.urandom(100_000).hex())
        until("it spreads", lambda: paste in b.text() and LINE in a.text("fuel"))
        time.sleep(20)
        stop(b)
        shutil.rmtree(b.dir / "data")
        flip_past_parity(a, paste[1000:1016]) if is_damaged else stop(a)
        start(a, ship, b)
        until("all are sound", lambda: a.text() == b.text() == ship.text() and b.status()["confirmed"], 240)
        until("the first try is back", lambda: LINE in b.text("fuel"))
        soon(lambda: b.call(path("fuel") + "/append", request), 20)
        expect(b.text("fuel").count(LINE) == 1, f"it reads {b.text('fuel')!r}")


def retry_leaves_no_text(is_damaged, route, request, *later):
    """As in `write_off_elsewhere_doubles_a_retry`, but no text of the edit stands once a colleague has made the `later` patches."""
    with fleet("a", "b", "ship", voters=["a"]) as (a, b, ship):
        b.write("fuel", "Fuel: 40 l.\n")
        until("everyone holds it", lambda: b.status()["reach"] == "everyone")
        stop(ship)
        b.call(path("fuel") + route, request)
        a.write("log", paste := os.urandom(100_000).hex())
        until("it spreads", lambda: paste in b.text() and a.text("fuel") == b.text("fuel"))
        time.sleep(20)
        stop(b)
        shutil.rmtree(b.dir / "data")
        flip_past_parity(a, paste[1000:1016]) if is_damaged else stop(a)
        start(a, ship, b)
        until("all are sound", lambda: a.text() == b.text() == ship.text() and b.status()["confirmed"], 240)
        until("the first try is back", lambda: a.text("fuel") == b.text("fuel") != "Fuel: 40 l.\n")
        for patch in later:
            a.edit("fuel", patch)
        until("it spreads", lambda: b.text("fuel") == a.text("fuel"))
        before = b.text("fuel")
        soon(lambda: b.call(path("fuel") + route, request), 20)
        expect(b.text("fuel") == before, f"{before!r} became {b.text('fuel')!r}")


def write_off_elsewhere_repeats_a_delete(is_damaged=True):
    retry_leaves_no_text(is_damaged, "/edits", {"id": "cut", "patches": [[0, 6, ""]]})


def write_off_elsewhere_lets_a_retry_undo_a_delete(is_damaged=True):
    retry_leaves_no_text(is_damaged, "/append", {"id": "drawn", "text": LINE}, [12, len(LINE), ""])


def retry_of_a_kept_delete_is_refused(is_damaged=True):
    """A write-off takes a paste, and keeps a later delete, which is retried."""
    with fleet("a", "b", "ship", voters=["a"]) as (a, b, ship):
        stop(ship)
        a.write("log", paste := os.urandom(100_000).hex())
        until("it spreads", lambda: paste in b.text())
        time.sleep(20)
        first = b.call(path("log") + "/edits", request := {"id": "cut", "patches": [[0, 4, ""]]})
        until("it spreads", lambda: a.text() == b.text())
        time.sleep(3)
        for peer in (a, b):
            flip_past_parity(peer, paste[1000:1016]) if is_damaged else stop(peer)
        start(a, b, ship)
        until("all are sound", lambda: a.text() == b.text() == ship.text() and b.status()["confirmed"], 240)
        until("the delete is kept", lambda: b.text().startswith("1."), 1)
        expect(soon(lambda: b.call(path("log") + "/edits", request)["ids"] == first["ids"], 10), "its retry is not answered as saved")


CASES = [interrupted_give_up_goes_on, interrupted_give_up_holds_up_the_next, interrupted_give_up_doubles_its_text,
         late_give_up_doubles_its_text, late_give_up_cannot_be_finished, second_give_up_stops_at_what_is_done,
         second_give_up_brings_deleted_text_back, sound_author_is_not_told_of_a_move, write_off_elsewhere_doubles_a_retry,
         write_off_elsewhere_repeats_a_delete, write_off_elsewhere_lets_a_retry_undo_a_delete, retry_of_a_kept_delete_is_refused]

if __name__ == "__main__":
    main(*map(without_its_trigger, CASES) if os.environ.get("CONTROL") else CASES)
