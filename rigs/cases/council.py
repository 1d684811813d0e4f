#!/usr/bin/env python3
"""Bugs in the council, in administration and in trust, at 0d7b917.

Run from the project's root, after a release build: [LIAR=PATH] council.py [CASE…]
LIAR is a build with council-liar.patch. Without it, the cases that need it are left out.
Each case has one keyword argument. Setting it to False takes the trigger out, and the case must then hold.
"""
import base64
import json
import os
import shutil
import signal
import subprocess
import time
import zlib
from contextlib import contextmanager
from pathlib import Path

from peers import *

LIAR, SHORE = os.environ.get("LIAR"), ("a", "b", "c")
DAY = 86_400


def configure(peer, **settings):
    """Changes config.toml, and restarts the peer."""
    stop(peer)
    peer.configure(**settings)
    start(peer)


def agrees(peer, *motion):
    try:
        peer.cli(*motion)
        return True
    except Refused:
        return False


def line_of(peer, key):
    """What this peer's roster says of that key."""
    return next((it for it in peer.call("/v1/fleet")["members"] if it["key"] == key), {})


def back_up(*peers):
    """As operating.md says: stop it, and copy its folder."""
    stop(*peers)
    for peer in peers:
        shutil.copytree(peer.dir, f"{peer.dir}.backup")
    start(*peers)


def put_back(*peers):
    """As operating.md says: put the folder back, and start the peer."""
    stop(*peers)
    for peer in peers:
        shutil.rmtree(peer.dir)
        shutil.copytree(f"{peer.dir}.backup", peer.dir)
    start(*peers)


def a_week_passes(*voters):
    """Ordinary work, and two reboots."""
    for day in range(12):
        voters[0].write("log", f"Entry {day}.\n")
        clean_up(*voters)
        if day in (5, 10):
            stop(*voters)
            start(*voters)


def is_anywhere(text, *peers):
    """Whether any of them has this in its log, in a report, or among its losses."""
    return any(text in peer.text() + json.dumps([peer.call("/v1/reports"), peer.call("/v1/losses")]) for peer in peers)


def has_forked(*peers):
    return any(wait["remedy"] == "abandon-one-side" for peer in peers for wait in peer.status()["waits"])


# Old and empty disks


@contextmanager
def servers_put_back(ship_was_removed):
    """The three voters are put back from a backup, made while the ship was removed. It has been home since, and is away again."""
    with fleet(*SHORE, "ship", voters=SHORE) as (a, b, c, ship):
        a.write("manual", "Torque: 120 Nm.\n")
        clean_up(a, b, c, ship)
        if ship_was_removed:
            stop(ship)
            a.cli("remove", "ship")
            clean_up(a, b, c)
        back_up(a, b, c)
        a_week_passes(a, b, c)
        if ship_was_removed:
            start(ship)
        until("the ship is home", lambda: ship.status()["state"] == "member" and "Entry 11" in ship.text())
        clean_up(a, b, c, ship)
        stop(ship)
        put_back(a, b, c)
        yield a, b, c, ship


def meet(away, *others):
    """Gives the others time for a checkpoint or two, and then brings back the peer that has the newer ledger."""
    is_cleaned_up(*others, seconds=20)
    reach = others[0].status()["reach"]
    start(away)
    soon(lambda: "Entry 11" in others[0].text() or has_forked(away, *others), 40)
    time.sleep(15)
    return reach


def expect_kept(text, reach, *peers):
    expect(is_anywhere(text, *peers), f"a saved edit, whose reach was {reach!r}, is on no peer and in no report; "
                                      f"its author's problem is {peers[0].status()['problem']}")


def restored_voters_lose_saved_edits(ship_was_removed=True):
    """After the restore, someone writes in a document that has also changed since the backup."""
    with servers_put_back(ship_was_removed) as (a, b, c, ship):
        a.write("log", "Written after the restore.\n")
        expect_kept("after the restore", meet(ship, a, b, c), a, b, c, ship)


def restored_voters_split_the_text(ship_was_removed=True):
    """The same, in a document that has not."""
    with servers_put_back(ship_was_removed) as (a, b, c, ship):
        a.edit("manual", [8, 3, "140"])
        meet(ship, a, b, c)
        agree = soon(lambda: a.text("manual") == ship.text("manual") or has_forked(a, b, c, ship), 30)
        expect(agree, f"a reads {a.text('manual')!r}, and the ship {ship.text('manual')!r}; "
                      f"their holdings are equal: {a.call('/v1/holdings') == ship.call('/v1/holdings')}")


def restore_in_place_loses_saved_edits(in_place=True):
    """Only the files in data/ that differ are written over, as `rsync --inplace` does. The ship is a member throughout."""
    with fleet(*SHORE, "ship", voters=SHORE) as (a, b, c, ship):
        back_up(a, b, c)
        a_week_passes(a, b, c)
        clean_up(a, b, c, ship)
        stop(ship, a, b, c)
        if in_place:
            for peer in (a, b, c):
                for old in Path(f"{peer.dir}.backup", "data").iterdir():
                    file = peer.dir / "data" / old.name
                    if not file.exists() or file.read_bytes() != old.read_bytes():
                        file.write_bytes(old.read_bytes())
            start(a, b, c)
        else:
            put_back(a, b, c)
        a.write("log", "Written after the restore.\n")
        expect_kept("after the restore", meet(ship, a, b, c), a, b, c, ship)


def restored_voters_forget_a_newcomer(restored=True):
    """Both laptops of a fleet are put back from a backup. A third has joined since, and is switched on all the while."""
    with fleet("a", "b") as peers:
        a, b = peers
        until("both sit", lambda: a.voters() == ["a", "b"])
        a.cli("voters", "a", "b")
        back_up(a, b)
        new = join(peers, "new")
        clean_up(a, b, new)
        stop(a, b)
        new.write("log", "From the newcomer.\n")
        (put_back if restored else start)(a, b)
        for _ in range(6):
            is_cleaned_up(a, b, seconds=5)
        if soon(lambda: "newcomer" in a.text(), 20):
            return
        says_so = a.status()["problem"] or a.call("/v1/fleet")["council"]["waiting_for"]
        expect(says_so, f"the copies decide, and discard markers, without a member: a says {a.status()['waits']}, "
                        f"reach is {a.status()['reach']!r}, and the newcomer's edit never arrives")


def emptied_voters_go_by_an_old_roster(emptied=True):
    """Both voters lose data/, and get the ledger from a ship that has been away. contacts.json names a later member."""
    with fleet("a", "b", "ship", voters=("a", "b")) as peers:
        a, b, ship = peers
        stop(ship)
        for day in range(12):
            before = a.status()["checkpoint"]
            a.write("log", f"Entry {day}.\n")
            until("a checkpoint", lambda: a.status()["checkpoint"] > before)
            if day % 3 == 0:
                stop(a, b)
                start(a, b)
        new = join(peers, "new")
        until("the newcomer has it all", lambda: "Entry 11" in new.text() and new.status()["confirmed"])
        stop(new, a, b)
        for peer in (a, b) if emptied else ():
            shutil.rmtree(peer.dir / "data")
        start(a, b, ship)
        until("they have a log again", lambda: a.text() and b.text())
        a.write("log", "Written after the loss.\n")
        expect_kept("after the loss", meet(new, a, b, ship), a, b, ship, new)
        expect(not has_forked(a, b, ship, new), "the fleet has forked")


# A thief with the ordinary program


def thief_renames_the_laptop(renamed=True):
    """The laptop `bo` has once been replaced, as the manual says. The new one is stolen, and given another name."""
    with fleet(*SHORE, "bo", voters=SHORE) as peers:
        a, b, c, old = peers
        stop(old)
        a.cli("retire", "bo")
        thief = join(peers, "bo")
        key = thief.status()["key"]
        if renamed:
            configure(thief, name="met-hut-2", site="site-c")
            soon(lambda: line_of(a, key)["name"] == "met-hut-2", 30)
        try:
            said = a.cli("revoke", "bo")
        except Refused:
            return
        a.write("log", "The new door code.\n")
        expect(not soon(lambda: "door code" in thief.text(), 15),
               f"the operator is told “{said}”, and the thief is a {line_of(a, key)['standing']} and reads new text")


def thief_takes_a_key_for_its_name(renamed=True):
    """The stolen laptop calls itself by the other operator's key. The operator revokes it by the name that it now has."""
    with fleet(*SHORE, "thief", voters=SHORE, operators=("b",)) as (a, b, c, thief):
        key, victim = thief.status()["key"], b.status()["key"]
        if renamed:
            try:
                configure(thief, name=victim)
            except TimeoutError:
                # To refuse such a name is a fix too, but no other failure to start is.
                said = subprocess.run([PROGRAM, "run", "--dir", thief.dir], capture_output=True, text=True, timeout=30).stderr
                if "must not look like a key" not in said:
                    raise
            soon(lambda: line_of(a, key)["name"] == victim, 30)
        agrees(a, "revoke", line_of(a, key)["name"])
        expect(line_of(a, victim)["standing"] == "member",
               f"the operator b is {line_of(a, victim)['standing']}, and the thief a {line_of(a, key)['standing']}")


def revocation_by_an_old_roster(replaced=True):
    """The second operator's laptop is opened during an outage, to revoke `bo`, which has been replaced meanwhile."""
    with fleet(*SHORE, "op", "bo", voters=SHORE, operators=("op",)) as peers:
        a, b, c, op, thief = peers
        stop(op)
        if replaced:
            stop(thief)
            a.cli("retire", "bo")
            thief = join(peers, "bo")
        key = thief.status()["key"]
        stop(thief, a, b, c)
        start(op)
        asking = subprocess.Popen([PROGRAM, "revoke", "bo", "--dir", op.dir], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        time.sleep(2)
        start(a, b, c)
        said = asking.communicate(timeout=150)[0].strip()
        is_out = lambda: line_of(a, key)["standing"] == "revoked"
        expect(asking.returncode or soon(is_out, 10), f"the operator is told “{said}”, and bo is still a {line_of(a, key)['standing']}")


def thiefs_guest_invites_another(deep=True):
    """The ordinary program. As operating.md says, the operator finds them all in the history, and revokes them at once."""
    with fleet("a", "op", voters=("a",), operators=("op",)) as peers:
        a, guest = peers
        for name in ("one", "two")[:1 + deep]:
            host, guest = guest, another(peers, name)
            guest.set_up("join", host.cli("invite", "--operator"), kbit=100_000)
            until("it joins", guest.text)
        stolen = ["op"]
        for epoch in sorted(a.call("/v1/fleet")["history"], key=lambda it: it["epoch"]):
            stolen += epoch["names"] if epoch["event"] == "joined" and epoch["by"] in stolen else []
        a.cli("revoke", *stolen)
        expect(not agrees(guest, "revoke", "a", "--wait", "20s"), "one that the thief's guest invited has revoked the founder")


def ticket_parts(ticket):
    """Its bytes before the invitation, the invitation, and those after it."""
    body = ticket[len("driftline4"):].upper()
    raw = base64.b32hexdecode(body + "=" * (-len(body) % 8))[:-4]
    at = next(at for at, byte in enumerate(raw) if byte < 0x80) + 1
    return raw[:at], raw[at:at + 16], raw[at + 16:]


def stolen_voter_has_the_ticket(is_voter=True):
    """A laptop that is no operator is stolen and revoked. An operator's ticket was made before that, and is still unused."""
    with fleet(*SHORE, "d", voters=SHORE) as peers:
        a, b, c, d = peers
        stolen = c if is_voter else d
        before, secret, after = ticket_parts(a.cli("invite", "--operator"))
        time.sleep(5)
        stolen.stop(signal.SIGKILL)
        a.cli("revoke", stolen.name)
        # The thief need not know the secret: it stands at a fixed place in its entry. The rest of a ticket is public.
        found = [it.name for it in stolen.dir.rglob("*") if it.is_file() and secret in it.read_bytes()]
        if not found:
            return
        raw = before + secret + after
        ticket = "driftline4" + base64.b32hexencode(raw + zlib.crc32(raw).to_bytes(4, "little")).decode().rstrip("=").lower()
        thief = another(peers, "visitor")
        thief.set_up("join", ticket, kbit=100_000)
        expect(not soon(lambda: thief.status()["operator"], 30), f"the secret is in its {found}, and makes the thief an operator")


def revoked_key_follows_the_roster(switched_on=True):
    """A revoked laptop stays switched on. Later a peer joins, and another is removed."""
    with fleet(*SHORE, "d", "thief", voters=SHORE) as peers:
        a, b, c, d, thief = peers
        a.cli("revoke", "thief")
        until("it is told", lambda: thief.status()["state"] == "revoked")
        if not switched_on:
            stop(thief)
        join(peers, "new-camp")
        stop(d)
        a.cli("remove", "d", "--reason", "medical evacuation")
        if not switched_on:
            stop(a, b, c, peers[-1])
            start(thief)
        seen = lambda: [it for it in ("new-camp", "medical") if it in json.dumps(thief.call("/v1/fleet"))]
        expect(not soon(seen, 30), f"after its revocation it is still sent the roster, with addresses, and the history: {seen()}")


def revoked_operator_captures_a_ship(restores=True):
    """An operator's laptop is stolen and revoked. The thief runs `restore-council`, and reaches a ship that has not heard."""
    with fleet(*SHORE, "op", "ship", voters=SHORE, operators=("op",)) as (a, b, c, thief, ship):
        stop(ship, thief)
        a.cli("revoke", "op")
        stop(a, b, c)
        start(thief)
        if restores:
            thief.cli("restore-council", "--reason", "mine", "--yes")
        start(ship)
        ship.write("log", "Soundings.\n")
        until("they meet", lambda: "Soundings" in thief.text())
        stop(thief)
        start(a, b, c)
        expect(soon(lambda: "Soundings" in a.text(), 60), f"the ship is shut out for good: {ship.status()['problem']}")


# Dead tickets


def expired_ticket_comes_back(clock_is_wrong=True):
    """A ticket expires, and is refused. Later the leader's clock is put back by a month."""
    with fleet("a") as peers:
        (a,) = peers
        stop(a)
        a.start("--adjustable-clock")
        ticket = a.cli("invite")
        a.call("/v1/clock", {"offset_seconds": 8 * DAY}, method="PUT")
        stranger = another(peers, "stranger")
        stranger.set_up("join", ticket, kbit=100_000)
        until("it is refused", lambda: stranger.status()["refused"])
        stop(stranger)
        if clock_is_wrong:
            a.call("/v1/clock", {"offset_seconds": -22 * DAY}, method="PUT")
        clean_up(a)
        start(stranger)
        expect(not soon(lambda: stranger.text(), 20), "a ticket that was refused as expired now lets its holder in, to read everything")


def expired_ticket_writes_the_ledger(expired=True):
    """The holder of a dead ticket knocks twenty times. Every entry in the ledger crosses every site's link."""
    with fleet(*SHORE, voters=SHORE) as peers:
        a = peers[0]
        ticket = a.cli("invite", "--expires", "2s" if expired else "7d")
        if not expired:
            first = another(peers, "first")
            first.set_up("join", ticket, kbit=100_000)
            until("it is used", lambda: first.status()["state"] == "member")
        time.sleep(4)
        clean_up(*peers)
        entries = lambda: a.call("/v1/holdings")["ledger"]
        before, stranger = entries(), another(peers, "stranger")
        stranger.set_up("join", ticket, kbit=100_000)
        for _ in range(20):
            until("it is refused", lambda: stranger.status()["refused"])
            stop(stranger)
            start(stranger)
        expect(entries() - before < 10, f"twenty knocks wrote {entries() - before} entries")


# The manual, the policy and status


def old_refusal_haunts_a_member(refused_once=True):
    """A new laptop knocks before its name is free, and is let in once it is. Much later it is removed."""
    with fleet(*SHORE, "bo", "d", voters=SHORE) as peers:
        a, b, c, old, d = peers
        stop(old)
        ticket, new = a.cli("invite"), another(peers, "bo")
        if refused_once:
            new.set_up("join", ticket, kbit=100_000)
            until("it is refused", lambda: new.status()["refused"])
        a.cli("retire", "bo")
        if refused_once:
            a.cli("invite")
        else:
            new.set_up("join", ticket, kbit=100_000)
        until("it is let in", lambda: new.status()["state"] == "member" and new.text())
        key = new.status()["key"]
        new.process.send_signal(signal.SIGSTOP)
        a.cli("remove", "bo")
        until("d has read it", lambda: line_of(d, key)["standing"] == "removed")
        stop(a, b, c)
        new.process.send_signal(signal.SIGCONT)
        until("it is told", lambda: new.status()["state"] == "removed")
        time.sleep(3)
        expect(not new.status()["refused"], f"a removed member is told “{new.status()['problem']}”")


def fork_advice_leaves_no_operator(only_operator=True):
    """The operator, cut off, restores a council that is alive. Then the four steps under "A lost council" are followed."""
    with fleet("op", *SHORE, voters=SHORE, operators=() if only_operator else ("a",)) as peers:
        op, a, b, c = peers
        stop(op)
        before = a.status()["checkpoint"]
        a.write("log", "Day 2.\n")
        until("the council goes on", lambda: a.status()["checkpoint"] > before)
        stop(a, b, c)
        start(op)
        op.cli("restore-council", "--reason", "fire", "--yes")
        start(a, b, c)
        until("the fork is seen", lambda: has_forked(op))
        advice = next(it["advice"] for it in op.status()["waits"] if it["remedy"] == "abandon-one-side")
        if "the larger if both have" not in advice or "operator" in advice:
            return
        stop(op)
        expect(agrees(a, "retire", "op"), f"the larger side can never retire, invite or revoke again, yet the advice is “{advice}”")


def sleep_counts_as_silence(asleep=True):
    """A member has been warned. Then all the voters are down until its time is up: asleep, or shut down."""
    with fleet(*SHORE, "ship", voters=SHORE) as (a, b, c, ship):
        a.cli("policy", "--warn-after", "40s", "--remove-after", "640s")
        stop(ship)
        a.write("log", "Day 2.\n")
        until("it is warned", lambda: any(it["warned"] for it in a.call("/v1/fleet")["blockers"]))
        for peer in (a, b, c):
            peer.process.send_signal(signal.SIGSTOP) if asleep else peer.stop()
        time.sleep(62)
        for peer in (a, b, c):
            peer.process.send_signal(signal.SIGCONT) if asleep else peer.start()
        expect(not soon(lambda: a.standing("ship") == "removed", 25), "it was removed for time in which no voter was awake")


def policy_outruns_a_catch_up(short_policy=True):
    """A member is in contact all the while, on a link that needs longer for one document of 113 KB than the policy allows."""
    with fleet(*SHORE, "ship", voters=SHORE) as (a, b, c, ship):
        configure(ship, down_kbit=4, up_kbit=4)
        stop(ship)
        if short_policy:
            a.cli("policy", "--warn-after", "30s", "--remove-after", "60s")
        a.write("chart", base64.b64encode(os.urandom(85_000)).decode())
        start(ship)
        arrived = soon(lambda: ship.text("chart"), 130)
        removals = sum(it["event"] == "removed" for it in a.call("/v1/fleet")["history"])
        received = ship.call("/v1/fleet")["traffic"]["received_bytes"]
        expect(arrived, f"the document never arrives: the ship has been removed {removals} times, and sent {received} bytes")


def restarting_voter_stops_cleanup(is_voter=True):
    """One peer of six dies every seven seconds, and is started again at once. A steady member could take its seat."""
    with fleet(*SHORE, "d", "e", "f", scale=5) as peers:
        a = peers[0]
        until("five sit", lambda: len(a.voters()) == 5)
        clean_up(*peers)
        bad = next(peer for peer in reversed(peers) if (peer.name in a.voters()) == is_voter)
        before, began = None, time.time()
        while time.time() < began + 100 and (before is None or a.status()["checkpoint"] == before):
            bad.stop(signal.SIGKILL)
            bad.start()
            time.sleep(7 / 5)
            if before is None and time.time() > began + 4:
                before = a.status()["checkpoint"]
                a.edit("log", [0, 3, ""])
        expect(a.status()["checkpoint"] > before, f"no checkpoint in 8 minutes, and the voters are still {a.voters()}; "
                                                  f"status says {[it['reason'] for it in a.status()['waits']]}")


def ship_outlives_its_contacts(both=True):
    """While the ship is away, both laptops ashore are replaced, one after the other, as the manual says."""
    with fleet("a", "b", "ship", voters=("a", "b"), operators=("b",)) as peers:
        a, b, ship = peers

        def replace(old, operator):
            operator.cli("retire", old.name)
            stop(old)
            new = another(peers, old.name)
            new.set_up("join", operator.cli("invite", "--operator"), kbit=100_000)
            until("it has the seat", lambda: operator.voters() == ["a", "b"] and new.status()["confirmed"])
            return new

        stop(ship)
        new = replace(a, b)
        if both:
            replace(b, new)
        start(ship)
        ship.write("log", "Soundings.\n")
        if soon(lambda: "Soundings" in new.text(), 90):
            return
        advice = [it["advice"] for peer in (ship, new) for it in peer.status()["waits"]]
        expect("--find-again" in " ".join(advice), f"the ship never gets home, and neither end names the way out: {advice}")


def forked_stations_lose_each_other(heard_later=True):
    """Two stations heard one checkpoint more than the operator who restores the council. Then their links come up."""
    with fleet("op", *SHORE, "north", "south", "x", "y", voters=SHORE) as (op, a, b, c, north, south, x, y):
        early, late = ((op, x, y), (north, south)) if heard_later else ((north, south), (op, x, y))
        stop(*early)
        before = a.status()["checkpoint"]
        a.write("log", "Day 2.\n")
        until("a checkpoint", lambda: all(peer.status()["checkpoint"] > before for peer in late))
        stop(a, b, c, *late)
        start(op, x, y)
        op.cli("restore-council", "--reason", "fire", "--yes")
        op.cli("retire", *SHORE)
        start(north, south)
        time.sleep(10)
        south.write("log", "Fire in the hut.\n")
        expect(soon(lambda: "Fire" in north.text(), 60), "two peers on one side of a fork exchange nothing for ten minutes: "
                                                         f"{[it['reason'] for it in south.status()['waits']][:2]}")


# A changed program

FORGERIES = 6  # See `forged` in council-liar.patch.


@contextmanager
def with_liar(is_operator=False):
    """Only an operator's forged ledgers are believed, so the cases of what follows one need that."""
    with fleet(*SHORE, "ship", "liar", voters=SHORE, operators=("liar",) * is_operator, programs={"liar": LIAR}) as peers:
        clean_up(*peers)
        yield peers


def lie(peer, order):
    peer.call(path("!" + order), method="PUT")


def expelled_key_takes_over(how, lies):
    with with_liar() as (a, b, c, ship, liar):
        key = liar.status()["key"]
        stop(ship)
        a.cli(how, "liar")
        until("it is told", lambda: liar.status()["state"] == f"{how}d")
        a.write("log", "The new door code.\n")
        time.sleep(5)
        stop(a, b, c)
        start(ship)
        epoch = ship.status()["epoch"]
        if lies:
            lie(liar, "ledger,return")
        soon(lambda: ship.status()["epoch"] > epoch, 30)
        stop(liar)
        start(a, b, c)
        is_back = soon(lambda: line_of(a, key)["standing"] == "member", 30)
        start(liar)
        reads = soon(lambda: "door code" in liar.text(), 20)
        expect(not is_back and not reads, f"the founder has it as {line_of(a, key)['standing']}, operator: {line_of(a, key)['operator']}; it reads new text: {reads}")


def revoked_key_takes_over(lies=True):
    """It shows a forged ledger to one ship that has not heard, and the ship carries that home."""
    expelled_key_takes_over("revoke", lies)


def retired_key_takes_over(lies=True):
    """The same, from a laptop that was sold."""
    expelled_key_takes_over("retire", lies)


def revoked_key_writes_as_another(forges=True):
    """It writes through a ship that has not heard, in the founder's name."""
    with with_liar() as (a, b, c, ship, liar):
        stop(ship, liar)
        a.cli("revoke", "liar")
        stop(a, b, c)
        start(ship, liar)
        ship.write("log", "Day 2.\n")
        until("they meet", lambda: "Day 2." in liar.text())
        lie(liar, "as,a,log") if forges else liar.write("log", "Forged.")
        soon(lambda: "Forged" in ship.text(), 30)
        stop(liar)
        start(a, b, c)
        until("the ship hears", lambda: ship.standing("liar") == "revoked")
        expect(not soon(lambda: "Forged" in b.text(), 20), "what it wrote after its revocation is in the fleet's text, as the founder's")


def removed_key_takes_over(lies=True):
    """A removed peer, or any member, shows a forged ledger in which it is the only one left."""
    with with_liar() as (a, b, c, ship, liar):
        stop(liar)
        a.cli("remove", "liar")
        stop(a, b)
        start(liar)
        until("it is told", lambda: liar.status()["state"] == "removed")
        revoked = lambda peers: [peer.name for peer in peers if peer.status()["state"] == "revoked"]
        for way in range(FORGERIES if lies else 0):
            until("it has a link again, and lies", lambda: lie(liar, f"ledger,coup,{way}") or True)
            expect(not soon(lambda: revoked([c, ship]), 3), f"forgery {way} has revoked {revoked([c, ship])}")
        advice = [wait["advice"] for peer in (c, ship) for wait in peer.status()["waits"] if wait["remedy"] == "revoke"]
        expect(bool(advice) == lies and all("liar" in it for it in advice), f"status does not name just the liar: {advice}")
        start(a, b)
        expect(not soon(lambda: revoked([a, b, c, ship]), 20), f"it has revoked {revoked([a, b, c, ship])}")


def member_forges_a_motion(lies=True):
    with with_liar() as (a, b, c, ship, liar):
        for way in range(1, 5):  # See `forged_order` in council-liar.patch.
            lie(liar, f"motion,a,ship,{way}") if lies else agrees(liar, "revoke", "ship")
            expect(not soon(lambda: b.standing("ship") == "revoked", 3), f"forgery {way} revoked a member in an operator's name")
        expect(not soon(lambda: b.standing("ship") == "revoked", 20), "it revoked a member in an operator's name")


def member_forges_acknowledgements(lies=True):
    with with_liar() as (a, b, c, ship, liar):
        stop(ship)
        a.edit("log", [0, 3, ""])
        time.sleep(10)
        is_purged = lambda: (lies and lie(liar, "row,ship")) or time.sleep(1) or not a.call(path("log"))["markers"]
        expect(not soon(is_purged, 30), "markers went that a member had not seen")


def member_stops_the_council(lies=True):
    """One message to each voter. The liar is then switched off, and the voters restarted."""
    with with_liar() as (a, b, c, ship, liar):
        if lies:
            lie(liar, "fence")
        time.sleep(3)
        stop(liar, a, b, c)
        start(a, b, c)
        expect(agrees(a, "revoke", "liar", "--wait", "40s"), "the council never decides again, so the liar cannot be revoked")


@contextmanager
def seized(lies, is_operator=False):
    """One forged ledger has made the liar the only voter. It then decides nothing."""
    with with_liar(is_operator) as (*others, liar):
        if lies:
            lie(liar, "ledger,seize")
            voters = lambda peer: [it["name"] for it in peer.call("/v1/fleet")["members"] if it["voter"]]
            soon(lambda: all(voters(peer) == ["liar"] for peer in others), 20)
        stop(liar)
        yield others


def member_seizes_the_council(lies=True):
    with seized(lies) as (a, *_):
        expect(agrees(a, "revoke", "liar", "--wait", "40s"), "the liar is the council, and cannot be revoked")


def operator_takes_back_a_seized_council(lies=True):
    """As operating.md says."""
    with seized(lies, is_operator=True) as (a, b, c, ship):
        ship.write("log", "Soundings.\n")
        if lies:
            a.cli("restore-council", "--reason", "theft", "--yes")
        expect(agrees(a, "revoke", "liar"), "the liar cannot be revoked")
        is_well = lambda peer: peer.standing("liar") == "revoked" and "Soundings" in peer.text()
        expect(soon(lambda: all(map(is_well, (a, b, c, ship))), 60), "the news or an edit does not reach everyone")
        expect(is_cleaned_up(a, b, c, ship), "cleanup does not go on")


def named_as_forgers(*peers):
    return {name for peer in peers for wait in peer.status()["waits"] if wait["remedy"] == "revoke" for name in wait["whom"]}


def restart_dating_back(liar, line):
    """From now on it sends that line of the roster with every ledger. See `BACKDATE` in council-liar.patch."""
    stop(liar)
    os.environ["BACKDATE"] = line or ""
    start(liar)
    del os.environ["BACKDATE"]


def liar_frames_an_honest_peer(backdates=True):
    """It removes the ship and admits it again, and dates the ship's line back."""
    with with_liar() as (*honest, liar):
        restart_dating_back(liar, backdates and "ship,1")
        time.sleep(3)
        epoch = honest[0].status()["epoch"]
        until("it lies", lambda: lie(liar, "ledger,blink-ship,0") or True)
        until("someone takes or refuses it", lambda: named_as_forgers(*honest) or any(it.status()["epoch"] > epoch for it in honest))
        stop(liar)
        expect(not soon(lambda: named_as_forgers(*honest) - {"liar"}, 20), f"status names {named_as_forgers(*honest)}")
        honest[0].write("log", "Day 2.\n")
        expect(soon(lambda: all("Day 2" in it.text() for it in honest), 60), "the founder's edit does not reach everyone")


def revoked_key_returns_after_a_restart(backdates=True):
    """Two stolen laptops are revoked. One brings a ship the true news of the other, with that one's line dated back."""
    with fleet(*SHORE, "ship", "x", "liar", voters=SHORE, programs={"liar": LIAR}) as (a, b, c, ship, x, liar):
        clean_up(a, b, c, ship, x, liar)
        stop(ship)
        a.cli("policy", "--remove-after", "9d")
        time.sleep(2)
        stop(x)
        a.cli("revoke", "x")
        until("the liar hears", lambda: liar.standing("x") == "revoked")
        stop(liar)
        a.cli("revoke", "liar")
        time.sleep(2)
        stop(a, b, c)
        start(ship, x)  # The first save after a start is whole, so the ship must have read something since.
        time.sleep(8)
        stop(x)
        restart_dating_back(liar, backdates and "x,1")
        until("the ship takes or refuses it", lambda: ship.standing("x") == "revoked" or named_as_forgers(ship))
        stop(liar)
        start(a, b, c)
        until("the ship hears of both from home", lambda: ship.standing("liar") == "revoked")
        stop(ship)
        start(ship)
        a.write("log", "Day 2.\n")
        until("the ship is in step with home", lambda: "Day 2" in ship.text())
        expect(ship.standing("x") == "revoked", f"the ship has the revoked key as {ship.standing('x')}")


def liar_destroys_the_ledger(backdates=True):
    """It seizes the council, and dates an old line back to zero. The operator does as operating.md says."""
    with fleet("a", "old", "liar", voters=("a",), operators=("liar",), programs={"liar": LIAR}) as peers:
        a, old, liar = peers
        stop(old)
        a.cli("revoke", "old")
        clean_up(a, liar)
        restart_dating_back(liar, backdates and "old,0")
        time.sleep(3)
        until("it lies", lambda: lie(liar, "ledger,seize,0") or True)
        until("it is the council", lambda: a.voters() == ["liar"])
        stop(liar)
        a.cli("restore-council", "--reason", "theft", "--yes")
        a.cli("revoke", "liar")
        new = another(peers, "new")
        new.set_up("join", a.cli("invite"), kbit=100_000)
        expect(soon(lambda: new.status()["state"] == "member", 30), "nobody can join")
        for _ in range(2):
            stop(a)
            start(a)
            soon(lambda: a.write("log", "x") or True, 5)
            time.sleep(3)
        expect(a.status()["state"] == "member", "the founder has dropped its ledger")


def liar_bloats_the_ledger(bloats=True):
    """With one epoch whose reason has 1.8 MB. It has been done with 30."""
    with with_liar() as (*honest, liar):
        epoch = honest[0].status()["epoch"]
        until("it lies", lambda: lie(liar, f"ledger,blink-ship,{3 * bloats}") or True)
        until("it is refused, or all take it", lambda: named_as_forgers(*honest) or all(it.status()["epoch"] > epoch for it in honest))
        stop(liar)
        honest[0].cli("revoke", "liar")
        size = max(len(json.dumps(it.call("/v1/fleet"))) for it in honest)
        expect(size < 1e6, f"after the revocation the history has {size} bytes, for good")


def thief_seats_an_absent_ship(lies=True):
    """The operator does as status and restore-council advise."""
    with with_liar(is_operator=True) as (a, b, c, ship, liar):
        stop(ship)
        if lies:
            until("it lies", lambda: lie(liar, "ledger,seat-ship,0") or True)
            until("all take it", lambda: all(it.voters() == ["ship"] for it in (a, b, c)))
        stop(liar)
        if not agrees(a, "revoke", "liar", "--wait", "15s"):
            expect(soon(lambda: "thief has changed the voters" in a.cli("status", check=False), 60), "status only advises to wait for the ship")
            expect("revoke" in a.cli("restore-council", "--reason", "theft", "--yes"), "restore-council only advises to retire")
            a.cli("revoke", "liar")
        start(ship)
        expect(soon(lambda: all(it.standing("liar") == "revoked" for it in (b, c, ship)), 60), "the news does not reach everyone")


def thief_keeps_writing(goes_on=True):
    """It is the only voter, and cannot be cut off. The operator restores the council off the network, and the others fork."""
    with with_liar(is_operator=True) as (a, b, c, ship, liar):
        lie(liar, "ledger,pin")
        until("it is the council", lambda: all(it.voters() == ["liar"] for it in (a, b, c, ship)))
        stop(a)
        if goes_on:
            before = b.status()["checkpoint"]
            lie(liar, "ledger,pin")
            until("the others take more", lambda: all(it.status()["checkpoint"] > before for it in (b, c, ship)))
        stop(b, c, ship, liar)
        start(a)
        a.cli("restore-council", "--reason", "theft", "--yes")
        a.cli("revoke", "liar")
        start(b, c, ship)
        until("they hear, or fork", lambda: has_forked(b) or b.standing("liar") == "revoked")
        advice = [wait["advice"] for peer in (a, b) for wait in peer.status()["waits"] if wait["remedy"] == "abandon-one-side"]
        expect(all("has revoked the thief" in it for it in advice), f"the thief's side is the larger, yet the advice is {advice}")


def member_blocks_typing(lies=True):
    """It sends one insert whose clock is the highest that is allowed, to a ship that has no council in reach."""
    with with_liar() as (a, b, c, ship, liar):
        stop(a, b, c)
        liar.write("log", "Day 2.\n")
        until("the two are linked", lambda: "Day 2" in ship.text())
        if lies:
            lie(liar, "ceiling,log")
        soon(lambda: "!" in ship.text(), 10)
        stop(liar)
        expect(soon(lambda: ship.write("log", "Day 3.\n") or True, 20), "every insert into that document is refused as too large")


def reseated_voter_forks(is_unaware=True):
    """A voter stands still while it is unseated and seated again. Later its disk is lost."""
    with fleet(*SHORE, voters=SHORE, operators=SHORE, scale=3) as peers:
        clean_up(*peers)
        time.sleep(12)
        leader = next(peer for peer in peers if peer.name == peers[0].call("/v1/fleet")["council"]["leader"])
        other, third = [peer for peer in peers if peer is not leader]
        if is_unaware:
            third.process.send_signal(signal.SIGSTOP)
        leader.cli("voters", leader.name, other.name)
        until("two sit", lambda: len((leader if is_unaware else third).voters()) == 2, 20)
        leader.cli("voters", *SHORE)
        soon(lambda: len(leader.voters()) == 3, 10)
        third.process.send_signal(signal.SIGCONT)
        until("three sit", lambda: len(leader.voters()) == 3, 60)
        time.sleep(3)
        clean_up(*peers)
        leader.process.send_signal(signal.SIGSTOP)
        until("two decide", lambda: agrees(other, "invite"))
        for _ in range(3):
            other.cli("invite")
        other.process.send_signal(signal.SIGSTOP)
        third.stop(signal.SIGKILL)
        shutil.rmtree(third.dir / "data")
        time.sleep(3)
        leader.process.send_signal(signal.SIGCONT)
        time.sleep(1)
        start(third)
        agrees(leader, "invite", "--wait", "50s")
        other.process.send_signal(signal.SIGCONT)
        expect(not soon(lambda: has_forked(*peers), 30), "one lost disk has forked the fleet")


HONEST = (restored_voters_lose_saved_edits, restored_voters_split_the_text, restore_in_place_loses_saved_edits,
          emptied_voters_go_by_an_old_roster, restored_voters_forget_a_newcomer, reseated_voter_forks,
          thief_renames_the_laptop, thief_takes_a_key_for_its_name, revocation_by_an_old_roster, stolen_voter_has_the_ticket,
          revoked_operator_captures_a_ship, revoked_key_follows_the_roster, expired_ticket_comes_back,
          expired_ticket_writes_the_ledger, restarting_voter_stops_cleanup, forked_stations_lose_each_other,
          ship_outlives_its_contacts, fork_advice_leaves_no_operator, policy_outruns_a_catch_up,
          old_refusal_haunts_a_member, sleep_counts_as_silence, thiefs_guest_invites_another)
LYING = (revoked_key_takes_over, retired_key_takes_over, revoked_key_writes_as_another, removed_key_takes_over,
         member_forges_a_motion, member_forges_acknowledgements, member_stops_the_council, member_seizes_the_council,
         operator_takes_back_a_seized_council, member_blocks_typing, liar_frames_an_honest_peer,
         revoked_key_returns_after_a_restart, liar_destroys_the_ledger, liar_bloats_the_ledger, thief_seats_an_absent_ship,
         thief_keeps_writing)

if __name__ == "__main__":
    main(*HONEST, *(LYING if LIAR else ()))
