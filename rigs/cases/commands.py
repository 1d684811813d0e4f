#!/usr/bin/env python3
"""Bugs in the command line's tools. Run from the project's root, after a release build: commands.py [CASE…]

With CONTROL=1 every case runs without its trigger, and must hold.
"""
import ctypes
import shutil

from api import command
from council import configure
from peers import *

TRIGGER = not os.environ.get("CONTROL")


def import_publishes_the_peers_key():
    with fleet("a", "b") as (a, b):
        home = a.root / "home"
        home.mkdir()
        (home / "notes.md").write_text("Ice\n")
        if TRIGGER:
            a.stop()
            a.dir = a.dir.rename(home / "peer")
            a.start()
        until("it is confirmed", lambda: a.status()["confirmed"])
        command(a, "import", home)
        until("it spreads", lambda: b.text("notes.md") and a.status()["reach"] == "everyone")
        secrets = [(a.dir / name).read_text() for name in ("key", "api-token")]
        leaked = [it["name"] for it in b.call("/v1/docs") if b.text(it["name"]) in secrets]
        expect(not leaked, f"b reads a's {leaked}")


def stopped_append_saves_half_a_reading():
    with fleet("a") as (a,):
        line = [PROGRAM, "append", "log", "--dir", a.dir]
        append = subprocess.Popen(line, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        append.stdin.write(b"12:00 temp -31.5\n12:01 temp -3" + (b"" if TRIGGER else b"1.6\n"))
        until("the first line is saved", lambda: "-31.5" in a.text())
        append.terminate()
        code, said = append.wait(), append.stderr.read()
        a.cli("append", "log", input="12:05 temp -31.9\n")
        expect("12:05 temp -31.9" in a.text().splitlines(), f"exit {code}, said {said}, and the log is {a.text()!r}")


def refused_import_takes_effect_later():
    """Needs root. The import is refused for a full disk, and its user puts the file back as it was."""
    if ctypes.CDLL(None).unshare(0x20000) or subprocess.run(["mount", "--make-rprivate", "/"]).returncode:
        raise TimeoutError("set-up: a mount namespace")
    base = "Fuel: 40 drums\nUse the north ramp\nRadio check at 18:00\n"
    with fleet("a", "b") as (a, b):
        a.write("doc", base)
        until("it spreads", lambda: b.text("doc") == base)
        b.stop()
        disk, work = b.root / "disk", b.root / "work"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk], check=True)
        try:
            b.dir = Path(shutil.move(b.dir, disk / "b"))
            b.start()
            until("it is confirmed", lambda: b.status()["confirmed"])
            b.cli("export", work)
            (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 20_000))
            time.sleep(3)
            (work / "doc").write_text("")
            if TRIGGER and not command(b, "import", work).returncode:
                raise TimeoutError("set-up: the import was taken")
            (work / "doc").write_text(base)
            (disk / "filler").unlink()
            until("there is room", lambda: not b.status()["problem"])
            a.edit("doc", [15, 19, ""], [6, 2, "12"])
            wanted = a.text("doc")
            until("the changes spread", lambda: b.text("doc") == wanted)
            ran = command(b, "import", work)
            expect(b.text("doc") == wanted, f"exit {ran.returncode}, said {ran.stderr!r}, and left {b.text('doc')!r}")
        finally:
            b.stop()
            subprocess.run(["umount", disk])


def import_on_a_cut_off_ship_doubles_lines():
    """A plain copy of the shore's log reaches a ship that has been running since its link dropped."""
    with fleet("a", "b") as (a, b):
        until("it is confirmed", lambda: b.status()["confirmed"])
        if TRIGGER:
            a.stop()
            until("it is cut off", lambda: b.status()["in_contact"] == 1)
            b.process.send_signal(signal.SIGSTOP)
            a.start()
        a.write("log", "Day 2.\n")
        if TRIGGER:
            a.stop()
            b.process.send_signal(signal.SIGCONT)
        else:
            until("it spreads", lambda: "Day 2" in b.text())
        (b.root / "log").write_text("Day 1.\nDay 2.\n")
        ran = command(b, "import", b.root / "log")
        if TRIGGER:
            a.start()
        b.write("log", "End.\n")
        until("they meet", lambda: "End" in a.text() and a.text() == b.text())
        expect(a.text().count("Day 2") == 1, f"exit {ran.returncode}, said {ran.stderr!r}, and left {a.text()!r}")


def freed_name_is_still_refused():
    """A newcomer is refused for its name. The bearer is renamed. The control retires the bearer."""
    with fleet("a", "b", "c", "d", voters="abc") as peers:
        a, d, new = peers[0], peers[3], another(peers, "d")
        new.set_up("join", a.cli("invite"), kbit=100_000)
        until("it is refused", lambda: new.status()["refused"])
        time.sleep(3)
        if TRIGGER:
            configure(d, name="spare")
            until("the name is free", lambda: d.status()["name"] == "spare")
        else:
            a.cli("retire", "d")
        expect(soon(lambda: new.status()["state"] == "member", 90), f"15 minutes later: {new.status()['problem']}")


def voters_go_by_an_old_roster():
    """While an operator is away, a name passes to another laptop. The control lets the operator catch up first."""
    with fleet("a", "b", "c", "hut", "op", voters="abc", operators=("op",)) as peers:
        a, b, c, hut, op = peers
        stop(op)
        configure(hut, name="field")
        until("the name is free", lambda: hut.status()["name"] == "field")
        new = join(peers, "hut")
        others = [a, b, c, hut, new]
        stop(*others)
        start(op)
        if not TRIGGER:
            start(*others)
            until("it has caught up", lambda: op.status()["epoch"] == a.status()["epoch"])
        asking = subprocess.Popen([PROGRAM, "voters", "a", "b", "hut", "--dir", op.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if TRIGGER:
            time.sleep(2)
            start(*others)
        said = asking.communicate()[0].strip()
        named = op.call("/v1/fleet")["council"]["named"]
        expect("field" not in named, f"`voters a b hut` said {said[:7]!r}, and the council has named {named}")


def newcomer_waits_for_a_retired_host():
    """A founder's ticket for two names only the founder, which is retired before the second use, and stays on.
    The control only removes it."""
    with fleet("a") as peers:
        a, b, new = peers[0], another(peers, "b"), another(peers, "new")
        ticket = a.cli("invite", "--uses", "2", "--operator")
        b.set_up("join", ticket, kbit=100_000)
        until("b joins", lambda: b.status()["state"] == "member")
        b.cli("retire" if TRIGGER else "remove", "a")
        until("a has heard", lambda: a.status()["state"] == "retired" if TRIGGER else a.status()["epoch"] == 4)
        new.set_up("join", ticket, kbit=100_000)
        advice = lambda: " ".join(wait["reason"] + " " + wait["advice"] for wait in new.status()["waits"])
        is_helped = lambda: new.status()["state"] == "member" or "retired" in advice() or "ticket" in advice()
        expect(soon(is_helped, 45), f"it says {advice()!r}; tried {new.status()['attempts']}; a is running")


if __name__ == "__main__":
    main(import_publishes_the_peers_key, stopped_append_saves_half_a_reading, refused_import_takes_effect_later,
         import_on_a_cut_off_ship_doubles_lines,
         freed_name_is_still_refused, voters_go_by_an_old_roster, newcomer_waits_for_a_retired_host)
