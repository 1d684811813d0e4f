#!/usr/bin/env python3
"""What the manual tells an operator to do. Run from the project's root, after a release build: chores.py [CASE…]

The first three need `rsync`. With CONTROL=1 every case runs without its trigger, and must hold.
"""
import shutil

from peers import *

TRIGGER = not os.environ.get("CONTROL")


def join(peers, name, site=None):
    peers.append(peer := Peer(peers[0].root, name, peers[0].scale, PROGRAM))
    peer.prepare("join", peers[0].cli("invite", "--operator"), site=site or name)
    peer.start()
    until(f"{name} joins", lambda: peer.status()["state"] == "member" and peer.status()["confirmed"])
    return peer


def rsync_of_a_snapshot_passes_for_a_restart():
    """A snapshot of a running founder. A laptop joins. The founder crashes, and the files are copied back out of the snapshot.

    The control copies with `cp -a`, which also rewrites the files that do not differ."""
    with fleet("a", scale=1) as peers:
        a, snapshot = peers[0], peers[0].root / "snapshot"
        a.process.send_signal(signal.SIGSTOP)
        subprocess.run(["cp", "-a", a.dir, snapshot], check=True)
        a.process.send_signal(signal.SIGCONT)
        b = join(peers, "b")
        b.write("log", "Day 2.\n")
        until("everyone holds it", lambda: b.status()["reach"] == "everyone", 300)
        a.stop(signal.SIGKILL)
        subprocess.run([*(["rsync", "-a", "--inplace"] if TRIGGER else ["cp", "-a"]), f"{snapshot}/.", a.dir], check=True)
        a.start()
        time.sleep(3)
        read = a.call(path("log"))
        a.write("log", "Day 3.\n")
        is_everywhere = soon(lambda: a.status()["reach"] == "everyone", 45)
        problem = a.status()["problem"]
        expect(not read["confirmed"] or "Day 2" in read["text"],
               f"it answers {read['text']!r} as confirmed; a new edit has reach everyone: {is_everywhere}, b has {b.text()!r}; "
               f"problem {problem}; b's {b.status()['problem']}")


def rsync_skips_a_note_of_the_same_second():
    """A snapshot is taken between two edits of one second, and put back without its times. The control waits in between."""
    with fleet("a", scale=1) as (a,):
        time.sleep(1 - time.time() % 1)
        a.write("log", "Day 2.\n")
        a.process.send_signal(signal.SIGSTOP)
        os.waitpid(a.process.pid, os.WUNTRACED)
        subprocess.run(["cp", "-a", a.dir, a.root / "snapshot"], check=True)
        a.process.send_signal(signal.SIGCONT)
        time.sleep(0.02 if TRIGGER else 1.1)
        a.write("log", "Day 3." + os.urandom(150_000).hex())
        a.stop(signal.SIGKILL)
        subprocess.run(["rsync", "-r", "--inplace", f"{a.root}/snapshot/.", a.dir], check=True)
        a.start()
        until("it knows", lambda: a.status()["confirmed"] or a.status()["problem"])
        expect("Day 3" in a.text() or not a.status()["confirmed"], f"it calls {a.text()!r} confirmed")


def rsync_of_the_voters_snapshots_forks_the_fleet():
    """The same with three voters that crash together, and a ship that is a member throughout, and away for a while."""
    with fleet("a", "b", "c", "ship", voters="abc") as (*voters, ship):
        a = voters[0]
        for peer in voters:
            peer.process.send_signal(signal.SIGSTOP)
            subprocess.run(["cp", "-a", peer.dir, f"{peer.dir}.snapshot"], check=True)
            peer.process.send_signal(signal.SIGCONT)
        for day in range(3):
            a.write("log", f"Entry {day}.\n")
            until("everyone holds it", lambda: a.status()["reach"] == "everyone")
        stop(ship)
        for peer in voters:
            peer.stop(signal.SIGKILL)
        for peer in voters:
            copy = ["rsync", "-a", "--inplace"] if TRIGGER else ["cp", "-a"]
            subprocess.run([*copy, f"{peer.dir}.snapshot/.", peer.dir], check=True)
        start(*voters)
        a.write("log", "After.\n")
        was_confirmed = soon(lambda: a.status()["confirmed"], 20)
        time.sleep(10)
        start(ship)
        expect(soon(lambda: "Entry 2" in a.text() and a.text() == ship.text(), 60),
               f"a reads {a.text()!r}, confirmed {was_confirmed}, and the ship {ship.text()!r}; {str(a.status()['problem'])[:40]}")


def chown_after_init_stops_the_council():
    """`init` as root, and then `chown -R` or `chmod -R` for the service's user, before the first start."""
    with tempfile.TemporaryDirectory() as root:
        a = Peer(Path(root), "a", 1, PROGRAM)
        a.cli("init", "--name", "a", "--http", a.http, "--listen", free_address(socket.SOCK_DGRAM))
        time.sleep(0.1)
        if TRIGGER:
            subprocess.run(["chown", "-R", str(os.getuid()), a.dir], check=True)
        try:
            a.start()
            try:
                a.cli("invite", "--wait", "30s")
            except Refused as said:
                raise Broken(str(said).strip()[:300])
        finally:
            stop(a)


def salvage_imports_its_oddments():
    """The manual's way after a lost key, on a laptop that was once given a loss. The control has no loss."""
    with fleet("a", "b", "c", "d", voters="abc") as peers:
        a, d = peers[0], peers[3]
        a.write("log", secret := os.urandom(16).hex() + "\n")
        until("it has come", lambda: secret in d.text())
        time.sleep(10)
        stop(d)
        if TRIGGER:
            (d.dir / "data" / "blobs.parity").unlink()
            table = d.dir / "data" / "blobs.redb"
            table.write_bytes(table.read_bytes().replace(b"Day 1", b"Dax 1"))
        a.edit("log", [7, len(secret), ""])
        for name in ("key", "key.spare"):
            (d.dir / name).unlink()
        d.cli("doctor", "--salvage", a.root / "salvage", check=False)
        a.cli("retire", "d")
        shutil.rmtree(d.dir)
        new = join(peers, "d")
        new.cli("import", a.root / "salvage", check=False)
        time.sleep(3)
        names = [it["name"] for it in a.call("/v1/docs")]
        expect(names == ["log"], f"the fleet now has {names}; the deleted line is in {[it for it in names if secret in a.text(it)]}")


def last_copy_of_a_shipmates_log_is_called_sent():
    """A laptop dies at sea. The one that has its entries says that everything has left. In the control it wrote them itself."""
    with fleet("a", "b", "c", voters="abc") as peers:
        shore, dead, mate = peers[:3], join(peers, "dead", "ship"), join(peers, "mate", "ship")
        stop(*shore)
        (dead if TRIGGER else mate).write("log", "Weeks of log.\n")
        until("the shipmate has it", lambda: "Weeks" in mate.text())
        dead.stop(signal.SIGKILL)
        time.sleep(5)
        said = next(line for line in mate.cli("status").splitlines() if line.startswith("Your edits"))
        expect("Every member has them" not in said, f"the only disk with that entry says {said!r}, and nothing of the entry")
        expect(not TRIGGER or mate.status()["carries_for"] == ["dead"], "it does not say whose entries it has")


def at_sea(peers, mates_site="ship"):
    """With the shore out of reach, one laptop hands its log to another, and dies."""
    shore, dead, mate = peers[:3], join(peers, "dead", "ship"), join(peers, "mate", mates_site)
    time.sleep(3)
    stop(*shore)
    dead.write("log", "Weeks of log.\n")
    until("the other has it", lambda: "Weeks" in mate.text())
    dead.stop(signal.SIGKILL)
    return shore, mate


def expect_a_warning(carrier):
    said = carrier.cli("status")
    expect("only copy of edits by dead" in said, said)


def carrier_moves_site():
    """The laptop that has a dead shipmate's entries goes to a camp, still cut off. In the control it stays aboard."""
    with fleet("a", "b", "c", voters="abc") as peers:
        _, mate = at_sea(peers)
        time.sleep(5)
        stop(mate)
        if TRIGGER:
            settings = mate.dir / "config.toml"
            settings.write_text(settings.read_text().replace('site = "ship"', 'site = "camp"'))
        mate.start()
        time.sleep(6)
        expect_a_warning(mate)


def carrier_at_another_site():
    """The only laptop that has a dead one's entries is on a tender. In the control it is on the same ship."""
    with fleet("a", "b", "c", voters="abc") as peers:
        _, mate = at_sea(peers, "tender" if TRIGGER else "ship")
        time.sleep(10)
        expect_a_warning(mate)


def retired_carrier_drops_its_mates_log():
    """A ship is given up for lost, and both laptops are retired. One turns up with the other's log. The control only removes that one."""
    with fleet("a", "b", "c", voters="abc") as peers:
        shore, mate = at_sea(peers)
        a = shore[0]
        stop(mate)
        start(*shore)
        if TRIGGER:
            a.cli("retire", "--site", "ship")
        else:
            a.cli("retire", "dead")
            a.cli("remove", "mate")
        mate.start()
        time.sleep(25)
        mate.cli("export", a.root / "export", check=False)
        exported = (a.root / "export/log").read_text()
        expect("Weeks" in mate.text() and "Weeks" in exported, f"it shows {mate.text()!r}, and exports {exported!r}")
        if TRIGGER:
            expect_a_warning(mate)


def carrier_outlives_the_councils_ship():
    """Two of three voters are on a ship. It hands its log to a tender, and is lost. In the control two are ashore."""
    with fleet("a", "b") as peers:
        a, b = peers
        dead, bridge, tender = join(peers, "dead", "ship"), join(peers, "bridge", "ship"), join(peers, "tender")
        a.cli("voters", *(voters := ["a", "bridge" if TRIGGER else "b", "dead"]))
        until("the voters sit", lambda: all(it.voters() == voters for it in peers))
        time.sleep(3)
        stop(a, b)
        dead.write("log", "Weeks of log.\n")
        until("the tender has it", lambda: "Weeks" in tender.text())
        time.sleep(20)
        dead.stop(signal.SIGKILL)
        bridge.stop(signal.SIGKILL)
        time.sleep(15)
        expect_a_warning(tender)


def carrier_outlives_a_ship_that_removed_the_shore(order="remove"):
    """The same, but the ship's council has removed the silent shore, as its policy does after a week. In the control it has not."""
    with fleet("a", "b") as peers:
        a, b = peers
        dead, bridge, tender = join(peers, "dead", "ship"), join(peers, "bridge", "ship"), join(peers, "tender")
        a.cli("voters", *(voters := ["a", "bridge", "dead"]))
        until("the voters sit", lambda: all(it.voters() == voters for it in peers))
        time.sleep(3)
        stop(a, b)
        if TRIGGER:
            dead.cli(order, "a", "b")
        dead.write("log", "Weeks of log.\n")
        until("the tender has it", lambda: "Weeks" in tender.text())
        time.sleep(20)
        dead.stop(signal.SIGKILL)
        bridge.stop(signal.SIGKILL)
        time.sleep(15)
        expect_a_warning(tender)


def carrier_outlives_a_ship_that_retired_the_shore():
    carrier_outlives_a_ship_that_removed_the_shore("retire")


def retired_carrier_keeps_a_thiefs_edit():
    """A stolen laptop replaces all the text aboard, and is revoked. The carrier is retired. The control only removes it."""
    with fleet("a", "b", "c", voters="abc") as peers:
        a, thief = peers[0], join(peers, "thief", "ship")
        shore, mate = at_sea(peers)
        until("the thief has it", lambda: "Weeks" in thief.text())
        thief.edit("log", [0, len(thief.text()), "Forged.\n"])
        until("the carrier has that", lambda: "Forged" in mate.text())
        stop(thief, mate)
        start(*shore)
        a.cli("revoke", "thief")
        a.cli("retire", "dead")
        a.cli("retire" if TRIGGER else "remove", "mate")
        a.write("log", "Shore.\n")
        time.sleep(8)
        mate.start()
        until("it hears", lambda: mate.standing("thief") == "revoked")
        expect(soon(lambda: "Weeks" in mate.text() and "Forged" not in mate.text(), 20), f"it shows {mate.text()!r}")


def emptied_volume_with_lost_and_found():
    """`data` is a link to a new volume. In the control that has no `lost+found`."""
    with fleet("a", "b", "c", "d", voters="abc") as (a, b, c, d):
        stop(d)
        shutil.rmtree(d.dir / "data")
        (volume := d.root / "volume").mkdir()
        (d.dir / "data").symlink_to(volume)
        if TRIGGER:
            (volume / "lost+found").mkdir()
        d.start()
        expect(soon(lambda: d.text() == "Day 1.\n" and d.status()["confirmed"], 30), "it is not filled again")
        expect(not d.status()["problem"], d.status()["problem"])


def lost_commit_takes_a_report():
    """A removed ship returns while a camp is silent, and has its final reports. The commit with them is spoilt in log and copy."""
    with fleet("a", "b", "c", "camp", "ship", voters="abc", scale=4) as (a, b, c, camp, ship):
        a.write("v", "Tank 3: OPEN. Rest. Gone.\n")
        until("all have it", lambda: a.status()["reach"] == "everyone")
        stop(a, b, c, camp)
        for id, patch in [("gone", [20, 5, ""]), ("exact", [16, 0, "EX"]), ("moved", [8, 0, "NOT "])]:
            ship.call(path("v") + "/edits", {"id": id + "-edit-id", "patches": [patch]})
        ship.stop(signal.SIGKILL)
        start(a, b, c)
        a.cli("remove", "ship")
        a.edit("v", [20, 5, ""], [0, 8, ""])
        time.sleep(5)
        reports = lambda: {it["id"][:-8]: it["outcome"] + "?" * it["provisional"] for it in ship.call("/v1/reports")}
        ship.start()
        until("final reports", lambda: len(reports()) == 3 and "?" not in str(reports()))
        before = reports()
        time.sleep(1)
        ship.stop(signal.SIGKILL)
        for name in ("first-log", "second-log") * TRIGGER:
            log = (ship.dir / "data" / name).read_bytes()
            # A recent commit is in both tail slots.
            in_tails = [at for slot in (0, 4096) if (at := log.rfind(b"moved-edit-id", slot, slot + 4096)) > 0]
            for at in in_tails or [log.rfind(b"moved-edit-id")]:
                for file in (ship.dir / "data").glob(name + "*") if at > 0 else ():
                    with file.open("r+b") as it:
                        it.seek(at)
                        it.write(b"\xff\xfe")
        camp.start()
        a.cli("remove", "ship")
        a.write("log", "x")
        until("cleanup", lambda: a.status()["reach"] == "everyone" and not a.status()["markers"])
        ship.start()
        expect(soon(lambda: reports().keys() == before.keys(), 30), f"{before} became {reports()}")
        expect(reports()["exact"] == "exact", f"{before} became {reports()}")


if __name__ == "__main__":
    main(rsync_of_a_snapshot_passes_for_a_restart, rsync_of_the_voters_snapshots_forks_the_fleet,
         chown_after_init_stops_the_council, salvage_imports_its_oddments, last_copy_of_a_shipmates_log_is_called_sent,
         carrier_outlives_a_ship_that_retired_the_shore,
         carrier_moves_site, carrier_at_another_site, retired_carrier_drops_its_mates_log, emptied_volume_with_lost_and_found,
         lost_commit_takes_a_report, carrier_outlives_the_councils_ship, retired_carrier_keeps_a_thiefs_edit,
         carrier_outlives_a_ship_that_removed_the_shore, rsync_skips_a_note_of_the_same_second)
