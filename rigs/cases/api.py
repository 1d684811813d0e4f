#!/usr/bin/env python3
"""Bugs in the API, the command line and the file commands, on real peers.

Run from the project's root, after a release build: api.py [--control] [CASE…]
Every case takes `trigger`. With --control each is run without its trigger, and must hold.
"""
import ctypes
import functools
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.parse
from pathlib import Path

from peers import *


def command(peer, *args, before=(), timeout=170, **options):
    """Like `Peer.cli`, but returns the exit status and both outputs."""
    line = [*before, *peer.line(*args)]
    return subprocess.run(line, capture_output=True, text=True, timeout=timeout, **options)


def is_silent(ran):
    return ran.returncode == 0 and not ran.stderr.strip()


def names(peer):
    return sorted(it["name"] for it in peer.call("/v1/docs"))


def needs_root():
    if os.geteuid():
        raise TimeoutError("set-up: this case needs root")


def readings(count, first=0):
    """30 bytes a line, and no two alike."""
    return "".join(f"{n:09d} wind {n % 97:02d} kn temp -{n % 59:02d}\n" for n in range(first, first + count))


def merged(peer, base, theirs, ours):
    """Exports `base`. A colleague makes the patches `theirs`, and the file becomes `ours`. Returns the text, and how the import ran."""
    peer.write("doc", base)
    peer.cli("export", peer.root / "work")
    peer.edit("doc", *theirs)
    (peer.root / "work/doc").write_bytes(ours.encode())
    ran = command(peer, "import", peer.root / "work")
    return peer.text("doc"), ran


# Lost text

def export_from_an_old_disk(trigger=True):
    """A ship's disk dies with an entry that never left, but last night's export has it. The folder is put back from
    last week, and the nightly export runs again before there is contact."""
    with fleet("shore", "ship") as (shore, ship):
        stop(shore, ship)
        shutil.copytree(ship.dir, ship.root / "last-week")
        ship.start()
        ship.write("log", "Day 2: crevasse at marker 9.\n")
        ship.cli("export", ship.root / "backup")
        ship.stop()
        if trigger:
            shutil.rmtree(ship.dir)
            shutil.copytree(ship.root / "last-week", ship.dir)
        ship.start()
        until("it knows that it is not confirmed", lambda: not ship.call(path("log"))["confirmed"])
        ran = command(ship, "export", ship.root / "backup")
        left = (ship.root / "backup/log").read_text()
        expect("crevasse" in left, f"the only copy of the entry was overwritten with {left!r}; export said {ran.stdout + ran.stderr!r}")


def import_drops_a_log_entry(trigger=True):
    """Two people add to the end of a log. One's entry happens to be the last line of the other's."""
    with fleet("a") as (a,):
        base, theirs, ours = "Radio sched\n", "Hut A:\nAll well.\n", "All well.\n" if trigger else "All fine.\n"
        text, ran = merged(a, base, [[len(base), 0, theirs]], base + ours)
        expect(text == base + theirs + ours or not is_silent(ran), f"the log is {text!r}, and import said {ran.stdout!r}")


# Wrong text

def import_changes_the_wrong_step(trigger=True):
    """A colleague puts a step first, drops the last, and renumbers. The file changes the step of valve A."""
    with fleet("a") as (a,):
        base = "1. Open valve A.\n2. Open valve B.\n"
        theirs = [[17, 17, ""] if trigger else [17, 1, "3"], [0, 1, "2"], [0, 0, "1. Open valve C.\n"]]
        text, ran = merged(a, base, theirs, base.replace("Open valve A", "Close valve A"))
        expect("Close valve C" not in text and "Close valve A" in text, f"the manual reads {text!r}, and import warned {ran.stderr!r}")


def import_moves_a_colleagues_line(trigger=True):
    """The user's editor saves the file with CRLF. A colleague has added a line near the top, and struck out another."""
    with fleet("a") as (a,):
        base = "".join(f"Step {n:03}.\n" for n in range(200))
        ours = base.replace("Step 150.", "Step 150, gently.")
        theirs = [[base.index("Step 020."), 10, ""], [base.index("Step 003."), 0, "ISOLATE THE POWER FIRST.\n"]]
        text, ran = merged(a, base, theirs, ours.replace("\n", "\r\n") if trigger else ours)
        lines = text.splitlines()
        at = lines.index("ISOLATE THE POWER FIRST.")
        expect(lines[at + 1:at + 2] == ["Step 003."] and "Step 020." not in lines,
               f"their line 4 is now line {at + 1} of {len(lines)}, the step that they deleted is "
               f"{'back' if 'Step 020.' in lines else 'gone'}, and import said {ran.stderr!r}")


def import_makes_a_third_time(trigger=True):
    """Both change the same time of day, in different ways."""
    with fleet("a") as (a,):
        mark = ":" if trigger else "."
        text, ran = merged(a, f"Flight at 12{mark}30 daily\n", [[10, 5, f"13{mark}30"]], f"Flight at 12{mark}45 daily\n")
        expect(f"13{mark}45" not in text or not is_silent(ran), f"12:30 became 13:30 and 12:45, and the text is {text!r}, with no warning")


def large_import_beside_a_colleague(trigger=True):
    """The file gets 9 MB of rows above its last line. A colleague has corrected that line."""
    with fleet("a") as (a,):
        rows = readings(300_001 if trigger else 200_001)
        text, ran = merged(a, "Readings\nChecked by nobody.\n", [[20, 6, "Ada"]], f"Readings\n{rows}Checked by nobody.\n")
        lines = text.splitlines()
        expect(text == f"Readings\n{rows}Checked by Ada.\n", f"it begins {lines[:3]} and ends {lines[-2:]}; import said {ran.stderr!r}")


def import_of_a_long_table_strands_a_late_edit(trigger=True):
    """One word changes in each row of a table of 600 kB. A ship, out of contact, has corrected another word of one row."""
    with fleet("shore", "ship") as (shore, ship):
        rows = readings(20_000 if trigger else 9_000)
        shore.write("table", rows)
        until("the ship has it", lambda: ship.text("table") == rows)
        shore.cli("export", shore.root / "work")
        shore.stop()
        ship.edit("table", [rows.index("000004000") + 27, 2, "77777"])
        corrected = ship.text("table")
        ship.stop()
        shore.start()
        (shore.root / "work/table").write_text(rows.replace(" kn ", " knots "))
        ran = command(shore, "import", shore.root / "work")
        ship.start()
        until("both have both", lambda: "knots" in (text := ship.text("table")) and "77777" in text and shore.text("table") == text)
        lines = shore.text("table").splitlines()
        is_flagged = soon(lambda: any("77777" in it["text"] for it in shore.call("/v1/conflicts")), 20)
        expect(lines == corrected.replace(" kn ", " knots ").splitlines() or is_flagged,
               f"the corrected row is {lines[4000]!r}, and the correction is in {[it for it in lines if '77777' in it]}; "
               f"warnings: {ran.stderr!r}, reports: {ship.call('/v1/reports')}")


def import_doubles_a_log_of_carriage_returns(trigger=True):
    """An instrument ends its lines with a carriage return alone. It adds one, and so does the file."""
    with fleet("a") as (a,):
        end = "\r" if trigger else "\n"
        base = readings(1000).replace("\n", end)
        text, ran = merged(a, base, [[len(base), 0, f"theirs{end}"]], f"{base}mine{end}")
        expect(text == f"{base}theirs{end}mine{end}", f"1,002 lines have become {len(text.splitlines())}; import said {ran.stderr!r}")


def retry_after_a_lost_disk(trigger=True):
    """An edit is saved and delivered, but its answer is lost. So is the peer's data, which it fetches again. The client retries."""
    with fleet("a", "b", voters=("a",)) as (a, b):
        append = {"id": "reading-1", "text": "Fuel drawn: 200 l.\n"}
        b.call(path("log") + "/append", append)
        until("it is delivered", lambda: "Fuel" in a.text())
        b.stop(signal.SIGKILL)
        if trigger:
            shutil.rmtree(b.dir / "data")
        b.start()
        until("it has caught up", lambda: b.status()["confirmed"] and "Fuel" in b.text())
        try:
            b.call(path("log") + "/append", append)
        except Refused:
            pass
        expect(b.text().count("Fuel") == 1, f"the log is {b.text()!r}, and the losses are {b.call('/v1/losses')}")


def import_from_a_read_only_export(trigger=True):
    """An untouched export, which its user may only read. A colleague has since deleted the last line."""
    with fleet("a") as (a,):
        a.write("log", "The south route is safe.\n")
        work = a.root / "work"
        a.cli("export", work)
        a.edit("log", [7, 25, ""])
        if trigger:
            subprocess.run(["chmod", "-R", "a-w", work], check=True)
        bound_by_modes = [] if os.geteuid() else ["setpriv", "--bounding-set=-dac_override"]
        ran = command(a, "import", work, before=bound_by_modes)
        subprocess.run(["chmod", "-R", "u+w", work], check=True)
        expect(a.text() == "Day 1.\n", f"the deleted line is back: {a.text()!r}; import said {ran.stdout + ran.stderr!r}")


def import_of_a_file_with_another_owner(trigger=True):
    """The service's user exports. A person edits one file with an editor that replaces it, so that it becomes theirs."""
    needs_root()
    with fleet("a") as (a,):
        a.write("engine/torque.md", "120 Nm\n")
        a.cli("export", a.root / "work")
        file = a.root / "work/engine/torque.md"
        file.write_text("140 Nm\n")
        if trigger:
            os.chown(file, 1234, 1234)
        ran = command(a, "import", file)
        expect(names(a) == ["engine/torque.md", "log"] and (ran.returncode or a.text("engine/torque.md") == "140 Nm\n"),
               f"import said {ran.stdout!r}, the manual is {a.text('engine/torque.md')!r}, and the documents are {names(a)}")


def import_through_a_linked_folder(trigger=True):
    """`import ice/core.md`, where `ice` is a link to a folder of another name."""
    with fleet("a") as (a,):
        folder = a.root / ("stick/2027" if trigger else "ice")
        folder.mkdir(parents=True)
        (folder / "core.md").write_text("7 m\n")
        if trigger:
            (a.root / "ice").symlink_to(folder)
        ran = command(a, "import", "ice/core.md", cwd=a.root)
        expect(names(a) == (["log"] if ran.returncode else ["ice/core.md", "log"]), f"the documents are {names(a)}")


def import_puts_a_log_out_of_order(trigger=True):
    """The colleague's entry, typed in the page, has no line end yet."""
    with fleet("a") as (a,):
        text, _ = merged(a, "Day 1.\n", [[7, 0, "09:00 theirs" + "\n" * (not trigger)]], "Day 1.\n10:00 mine\n")
        expect(text.splitlines() == ["Day 1.", "09:00 theirs", "10:00 mine"], f"the log is {text!r}")


# Hangs

def import_never_ends(trigger=True):
    """One line is added at the top of a log of 10 MB, while one instrument writes to that log and another to a second."""
    with fleet("a", scale=1) as (a,):
        rows = readings(330_000)
        a.write("big", rows[:5_000_000])
        a.write("big", rows[5_000_000:])
        a.stop()
        a.start()
        a.cli("export", a.root / "work")
        (a.root / "work/big").write_text("Borehole 3\n" + rows)
        done = threading.Event()

        def instrument(doc):
            while not done.wait(0.05):
                a.write(doc, "reading\n")

        instruments = [threading.Thread(target=instrument, args=[doc]) for doc in ["big", "log"][:1 + trigger]]
        for it in instruments:
            it.start()
        try:
            command(a, "import", a.root / "work/big", timeout=120)
            expect(a.text("big").startswith("Borehole 3\n"), "the import ended without its change")
        except subprocess.TimeoutExpired:
            raise Broken("after 120 s the import has neither ended nor said anything")
        finally:
            done.set()
            for it in instruments:
                it.join()


def import_of_repeating_lines(trigger=True):
    """A thermistor's log has a million lines, in 6 MB, and fifty values. The file gets a heading and a footnote."""
    with fleet("a") as (a,):
        draw = random.Random(1)
        rows = "".join(f"-{draw.randrange(100, 150) / 10}\n" if trigger else f"{n:05x}\n" for n in range(1_000_000))
        a.write("borehole", rows)
        a.cli("export", a.root / "work")
        (a.root / "work/borehole").write_text(f"Borehole 3\n{rows}Sensor pulled.\n")
        try:
            command(a, "import", a.root / "work", timeout=120)
        except subprocess.TimeoutExpired:
            raise Broken("after 120 s the import of two lines has neither ended nor said anything")
        expect(a.text("borehole") == f"Borehole 3\n{rows}Sensor pulled.\n", "the import ended without its changes")


def reports_stop_the_peer(trigger=True):
    """A ship logs 21 MB while it is removed, and returns. Later the log is trimmed. Then someone reads the reports."""
    with fleet("a", "b", voters=("a",)) as (a, b):
        b.stop()
        a.cli("remove", "b")
        a.stop()
        b.start()
        for n in range(60):
            b.edit("log", [0, 0, f"note {n}\n"])
        rows = readings(700_000)
        b.cli("append", "log", input=rows)
        a.start()
        until("the ship is back", lambda: (it := b.status())["state"] == "member" and it["reports"] and it["reach"] == "everyone", 300)
        if trigger:
            a.edit("log", [len(a.text()) - len(rows), len(rows), ""])
            until("cleanup", lambda: (it := b.call(path("log")))["markers"] == 0 and len(it["text"]) < 1000, 300)

        def cpu_seconds():
            """Of the thread that is the peer. Unlike the time on the wall, it hardly depends on how busy the machine is."""
            fields = Path(f"/proc/{b.process.pid}/task/{b.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

        before = cpu_seconds()
        count = len(b.call("/v1/reports"))
        spent = cpu_seconds() - before
        expect(spent < 2, f"to list {count} reports, the peer's only thread did nothing else for {spent:.1f} s")


def one_message_takes_a_gigabyte(trigger=True):
    """An edit with far too many patches, within the 32 MiB of a request. The control sends it by HTTP."""
    with fleet("a") as (a,):
        patches = [[0, 0, ""]] * 2_700_000
        try:
            if trigger:
                live = WebSocket(a)
                live.send(dict(type="edit", doc="log", id="many", patches=patches))
                live.next("error", "saved")
            else:
                a.edit("log", *patches)
        except (Refused, ConnectionError):
            pass
        peak = a.call("/v1/memory")["peak_heap_bytes"]
        expect(peak < 16 * (32 << 20), f"refusing one message of 32 MB took {peak / 1e6:.0f} MB")


# Doors

def revoking_a_name_that_is_a_key(trigger=True):
    """The holder of a stolen laptop puts the hub's key as its name into config.toml. The operator revokes it by that name."""
    with fleet("a", "hub", "stolen", voters=("a",)) as (a, hub, stolen):
        key, name = stolen.status()["key"], hub.status()["key"] if trigger else "f" * 64
        stolen.stop()
        config = stolen.dir / "config.toml"
        config.write_text(config.read_text().replace('name = "stolen"', f'name = "{name}"'))
        bearer = lambda: next(it for it in a.call("/v1/fleet")["members"] if it["key"] == key)
        try:
            stolen.start()
        except TimeoutError:
            return
        if soon(lambda: bearer()["name"] == name):
            said = command(a, "revoke", name).stdout
            expect(a.standing("hub") == "member", f"the thief's laptop is still a {bearer()['standing']}; {said!r}")


def base_of_a_private_file(trigger=True):
    """A file that only its owner may read is imported from a folder that others may enter. Needs `zstd`."""
    with fleet("a") as (a,):
        notes = a.root / "notes"
        notes.mkdir()
        notes.chmod(0o755)
        (notes / "medical.md").write_text("Private: Qx7 Zk2 Wv9\n")
        (notes / "medical.md").chmod(0o600)
        command(a, "import", notes, umask=0o022 if trigger else 0o077)
        is_open = lambda file: file.stat().st_mode & 0o004 and file.parent.stat().st_mode & 0o001
        unpacked = lambda file: subprocess.run(["zstd", "-dcf"], input=file.read_bytes(), capture_output=True).stdout
        leaks = [it.relative_to(notes) for it in notes.rglob("*") if it.is_file() and is_open(it) and b"Qx7 Zk2 Wv9" in unpacked(it)]
        expect(not leaks, f"every user of the machine can read its text in {leaks and leaks[0]}")


def proxy_password_after_a_copy(trigger=True):
    """The folder comes back from a medium that keeps no modes. A start makes its secrets private again."""
    with fleet("a") as (a,):
        a.stop()
        config = a.dir / "config.toml"
        config.write_text('proxy = "http://ada:hunter2@127.0.0.1:9"\n' + config.read_text())
        if trigger:
            subprocess.run(["chmod", "-R", "a+rX", a.dir], check=True)
        a.start()
        leaks = [it.name for it in a.dir.iterdir() if it.is_file() and it.stat().st_mode & 0o004 and b"hunter2" in it.read_bytes()]
        expect(not leaks or not a.dir.stat().st_mode & 0o001, f"every user of the machine can read the password in {leaks}")


def reason_commands_the_terminal(trigger=True):
    """The reason for a retirement has an escape sequence. The control leaves out --wait."""
    with fleet("a", "b", voters=("a",)) as (a, b):
        a.cli("retire", "b", "--reason", "sold\x1b]52;c;cm0gLXJmIH4K\x07")
        until("it has heard", lambda: b.status()["state"] == "retired")
        ran = command(b, "status", *["--wait"] * trigger)
        expect("\x1b" not in ran.stdout + ran.stderr, f"it printed {ran.stdout + ran.stderr!r}")


# Wrong answers

def refused_revocation_takes_effect(trigger=True):
    """A revocation waits for the council. Meanwhile the operator's nearly full disk is given room."""
    needs_root()
    if ctypes.CDLL(None).unshare(0x20000) or subprocess.run(["mount", "--make-rprivate", "/"]).returncode:
        raise TimeoutError("set-up: a mount namespace")
    with fleet("a", "op", "c", voters=("a",), operators=("op",)) as (a, op, c):
        op.stop()
        shutil.move(op.dir, op.root / "moved")
        op.dir.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", op.dir], check=True)
        try:
            shutil.copytree(op.root / "moved", op.dir, dirs_exist_ok=True)
            op.start()
            op.write("bulk", os.urandom(4_000_000).hex())
            until("all is delivered", lambda: op.status()["reach"] == "everyone")

            def stays_short_of_room():
                """The first refusal makes it empty its logs, which gives some room back."""
                with (op.dir / "filler").open("ab") as filler:
                    filler.write(bytes(max(0, shutil.disk_usage(op.dir).free - (3 << 20))))
                soon(lambda: op.write("log", "x"), 0.05)
                return not soon(lambda: "nearly full" not in (op.status()["problem"] or ""), 5)

            until("it is short of room", stays_short_of_room)
            a.process.send_signal(signal.SIGSTOP)
            until("the council is out of reach", lambda: not next(it for it in op.call("/v1/fleet")["members"] if it["name"] == "a")["in_contact"])
            if trigger:
                threading.Timer(3, (op.dir / "filler").unlink).start()
            try:
                op.call("/v1/fleet/revoke?wait=10", {"names": ["c"]})
                raise TimeoutError("set-up: the council answered")
            except Refused as refusal:
                status, answer = refusal.args
            a.stop(signal.SIGKILL)
            time.sleep(5)
            a.start()
            until("the council works again", lambda: a.call("/v1/fleet/invite?wait=5", {}))
            is_revoked = soon(lambda: a.standing("c") == "revoked", 20)
            detail = answer.decode().partition("detail")[2].strip('":}')
            expect(status == 504 or not is_revoked, f"it was answered {status} {detail!r}, and carried out once the council was back")
        finally:
            op.stop(signal.SIGKILL)
            subprocess.run(["umount", op.dir])


def reach_after_a_recall(trigger=True):
    """The newest edit is on this laptop only. The client asks whether an older one was saved."""
    with fleet("a", "b") as (a, b):
        live = WebSocket(a, path("log") + "/live")
        live.send(dict(type="append", id="old", text="Old.\n"))
        while live.next("state")["reach"] != "everyone":
            pass
        b.stop()
        live.send(dict(type="append", id="new", text="New.\n"))
        live.next("saved")
        live.send(dict(type="recall", id="old" if trigger else "new"))
        live.next("saved")
        live.send(dict(type="watch"))
        live.next("text")
        reach = live.next("state")["reach"]
        expect(reach == "this-peer", f"`state` says {reach}, while the last edit saved through this socket has reached nobody")


def lacks_part_of_a_run(trigger=True):
    """A client expects the runs that it was told. This peer has the first edit of such a run, and not the second."""
    with fleet("a", "b") as (a, b):
        b.stop()
        second = a.call(path("log") + "/append", {"id": "2", "text": "Day 2.\n"})["ids"]
        runs = WebSocket(a, path("log") + "/live?runs=true").next("text")["runs"]
        a.stop()
        b.start()
        live = WebSocket(b)
        live.send(dict(type="watch", doc="log", expects=runs if trigger else [second]))
        answer = live.next("text")
        expect(answer.get("lacks"), f"it expected {runs}, got {answer['text']!r}, and was told that nothing is lacking")


def search_misses_the_best(trigger=True):
    """Sixty logs mention krill, and the last by name does so most."""
    with fleet("a") as (a,):
        for n in range(60):
            a.write(f"net-{n:02}", "krill " * ((100 if trigger else 1) + n))
        first = a.call("/v1/search?q=krill")
        expect(first[0]["name"] == "net-59", f"the first is {first[0]['name']}, and net-59 is {'there' if 'net-59' in str(first) else 'left out'}")


def search_hides_documents(trigger=True):
    """The command line is asked for a word that sixty documents have."""
    with fleet("a") as (a,):
        count = 60 if trigger else 50
        for n in range(count):
            a.write(f"net-{n:02}", "krill")
        ran = command(a, "search", "krill")
        shown = ran.stdout.count("net-")
        says_more = ran.stderr or len(ran.stdout.splitlines()) > shown + 1
        expect(shown == count or says_more, f"it lists {shown} of {count}, and does not say that there are more")


def phrase_with_a_thin_space(trigger=True):
    """A phrase is copied from the text, which has the thin space that goes before a unit."""
    with fleet("a") as (a,):
        phrase = "40\u2009kn" if trigger else "40\u00a0kn"
        a.write("log", f"Wind {phrase}.\n")
        expect(a.call("/v1/search?q=" + urllib.parse.quote(f'"{phrase}"')), "the very same characters are not found")


def empty_edit_has_a_length(trigger=True):
    with fleet("a") as (a,):
        text = "" if trigger else "x"
        ids = a.call(path("log") + "/append", {"id": "1", "text": text})["ids"]
        expect(int(ids.split(":")[2]) == max(1, len(text)), f"an edit that changed nothing has the ids {ids}")


def busy_peer_is_called_an_impostor(trigger=True):
    """The peer has its 512 connections."""
    with fleet("a") as (a,):
        sockets = [WebSocket(a) for _ in range(500)]
        try:
            while trigger and len(sockets) < 520:
                sockets.append(WebSocket(a))
        except (Refused, ConnectionError):
            pass
        said = command(a, "status").stderr
        expect("not this folder's peer" not in said, f"status says {said!r}")


CASES = [
    export_from_an_old_disk, import_of_a_long_table_strands_a_late_edit, import_changes_the_wrong_step,
    import_moves_a_colleagues_line, import_never_ends, import_of_repeating_lines, import_from_a_read_only_export,
    import_of_a_file_with_another_owner, import_drops_a_log_entry, retry_after_a_lost_disk, revoking_a_name_that_is_a_key,
    refused_revocation_takes_effect, base_of_a_private_file, import_doubles_a_log_of_carriage_returns,
    large_import_beside_a_colleague, import_makes_a_third_time, reports_stop_the_peer, reach_after_a_recall,
    lacks_part_of_a_run, search_misses_the_best, search_hides_documents, phrase_with_a_thin_space,
    import_through_a_linked_folder, import_puts_a_log_out_of_order, one_message_takes_a_gigabyte,
    proxy_password_after_a_copy, reason_commands_the_terminal, busy_peer_is_called_an_impostor, empty_edit_has_a_length,
]

if __name__ == "__main__":
    if "--control" in sys.argv:
        sys.argv.remove("--control")
        CASES = [functools.update_wrapper(functools.partial(case, trigger=False), case) for case in CASES]
    main(*CASES)
