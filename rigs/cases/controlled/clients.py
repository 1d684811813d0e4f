"""Pastes through the API, `mirror`, attachments in folders, and the client packages."""

import http.client
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path

from runner import CONTROL, case, file_path, main

# isort: split
from peers import Broken, Peer, Refused, another, expect, fleet, path, pause, resume, soon, until


def names(peer):
    return [it["name"] for it in peer.call("/v1/docs")]


def conflicts(peer):
    return peer.call("/v1/conflicts")


def post(peer, where, body):
    """The status and the answer, also of a refusal."""
    status, answer = peer.request(where, body, "POST", 170)
    return status, json.loads(answer)


def raw(peer, method, where, data=None):
    connection = http.client.HTTPConnection(peer.http, timeout=60)
    try:
        connection.request(method, where, data, {"Authorization": f"Bearer {peer.token()}"})
        reply = connection.getresponse()
        answer = reply.read()
    finally:
        connection.close()
    if reply.status >= 400:
        raise Refused(reply.status, answer[:200])
    return answer


def listed(peer):
    return {it["path"]: it for it in peer.call("/v1/files")["files"]}


def put(peer, name, data):
    """Adds an attachment, or replaces it."""
    old = listed(peer).get(name)
    return json.loads(raw(peer, "PUT", file_path(name) + (f"?replaces={old['hash']}" if old else ""), data))


def attachments(peer):
    """The bytes of each, by its path."""
    return {name: raw(peer, "GET", file_path(name)) for name in listed(peer)}


def binary(label):
    return b"\xff\xd8\0\xfe" + label.encode() + b"\0"


def said(ran):
    return f"exit {ran.returncode}, {(ran.stdout + ran.stderr).strip()!r}"


class Mirror:
    def __init__(self, peer, folder="mirrored"):
        self.peer, self.folder, self.log = peer, peer.root / folder, peer.root / f"{folder}.log"

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                self.peer.line("mirror", self.folder), stdout=subprocess.DEVNULL, stderr=log
            )

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait()

    def read(self, name):
        return (self.folder / name).read_bytes()

    def shows(self, name, text):
        wanted = text if isinstance(text, bytes) else text.encode()
        until(f"the file {name} reads {text!r}", lambda: self.read(name) == wanted, 40)
        time.sleep(1)

    def save(self, name, text, seconds=3):
        """As an editor does. It leaves `mirror` three times the second that it promises."""
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_bytes(text if isinstance(text, bytes) else text.encode())
        time.sleep(seconds)

    def files(self):
        found = (it.relative_to(self.folder) for it in self.folder.rglob("*") if it.is_file())
        return sorted(str(it) for it in found if not it.parts[0].startswith("."))

    def said(self):
        return self.log.read_text()


@contextmanager
def mirror(peer, folder="mirrored"):
    running = Mirror(peer, folder)
    running.start()
    try:
        running.shows("log", peer.text())
        yield running
    finally:
        running.stop(signal.SIGKILL)


def echo(file, line):
    with open(file, "a") as opened:
        opened.write(line)
    time.sleep(2)


@case
def stale_save_of_a_dated_file_deletes_readings_in_silence():
    form = "Wind:\nIce:\nCrew:\n"
    yesterday, today = (f"log-2027-01-{day}{'.md' * CONTROL}" for day in ("09", "10"))
    with fleet("ada", scale=1) as (ada,):
        ada.write(yesterday, form)
        ada.write(today, form)
        with mirror(ada) as folder:
            folder.shows(today, form)
            loaded = folder.read(today)
            for n in range(4):
                echo(folder.folder / today, f"1{n}:00 reading {n}\n")
            until("the readings are in", lambda: "reading 3" in ada.text(today))
            (folder.folder / ".draft").write_bytes(loaded + b"My note.\n")
            (folder.folder / ".draft").rename(folder.folder / today)
            until("the save is in", lambda: "My note" in ada.text(today))
            time.sleep(3)
            expect(
                all(f"reading {n}" in ada.text(today) for n in range(4)),
                f"four readings have gone from {ada.text(today)!r}; there are {len(conflicts(ada))} conflicts, the "
                "reports "
                f"are {ada.cli('mirror', folder.folder, '--replaced')!r}, and mirror said {folder.said()!r}",
            )


@case
def moved_file_wipes_its_document():
    text = "".join(f"Step {n}: tighten bolt {n}.\n" for n in range(30))
    with fleet("ada", "bo", voters=["ada"], scale=1) as (ada, bo):
        ada.write("draft.md", text)
        ada.write("manuals/index.md", "Contents\n")
        ada.cli("folders", "protect", "manuals", "--editors", "ada")
        with mirror(bo) as folder:
            folder.shows("draft.md", text)
            folder.shows("manuals/index.md", "Contents\n")
            until("Bo has heard of the protection", lambda: bo.status()["protected"])
            if CONTROL:
                folder.save("draft.md", text + "Checked by Bo.\n")
            else:
                echo(folder.folder / "draft.md", "Checked by Bo.\n")
            folder.shows("draft.md", text + "Checked by Bo.\n")
            (folder.folder / "draft.md").rename(folder.folder / "manuals/pump.md")
            time.sleep(6)
            sizes = {name: len(ada.text(name)) for name in names(ada)}
            expect(
                any(text in ada.text(name) for name in sizes),
                f"Ada's 30 steps are in no document, whose sizes are {sizes}; there are {len(conflicts(ada))} "
                "conflicts, "
                f"and mirror said {folder.said()!r}",
            )


@case
def gzip_by_hand_cuts_off_a_logs_head():
    text = "time,wind\n10:00,12\n"
    with fleet("ada", scale=1) as (ada,):
        ada.write("met.csv", text)
        with mirror(ada) as folder:
            folder.shows("met.csv", text)
            echo(folder.folder / "met.csv", "11:00,14\n")
            subprocess.run(["gzip", *["--keep"] * CONTROL, folder.folder / "met.csv"], check=True)
            time.sleep(5)
            back = folder.read("met.csv")
            echo(folder.folder / "met.csv", "12:00,19\n")
            time.sleep(2)
            now = ada.text("met.csv")
            expect(
                now == text + "11:00,14\n12:00,19\n",
                f"the file came back as {back!r}, and after the next line the document reads {now!r}",
            )


@case
def second_card_replaces_the_first_days_photos():
    with fleet("ada", scale=1) as (ada,):
        for day in "monday", "tuesday":
            card = ada.root / (day if CONTROL else "card")
            card.mkdir(exist_ok=True)
            (card / "IMG_0001.JPG").unlink(missing_ok=True)
            (card / "IMG_0001.JPG").write_bytes(binary(day))
            ran = ada.command("import", card, "--into", day)
        now = attachments(ada)
        wanted = {f"{day}/IMG_0001.JPG": binary(day) for day in ("monday", "tuesday")}
        expect(now == wanted, f"the fleet has {now}; the second import gave {said(ran)}")


@case
def restored_backup_lacks_attachments():
    odd = ["firmware.v1.2.zip", "ctd.cast-12.zip", "stores.sql.20260110.gz", "plc-program.bak"]
    plain = ["firmware.zip", "ctd.zip", "stores.sql.gz", "plc-program.bin"]
    with fleet("ada", scale=1) as (ada,), fleet("new", scale=1) as (new,):
        for name in plain if CONTROL else odd:
            put(ada, name, binary(name))
        ada.cli("export", ada.root / "backup")
        put(new, "first.png", binary("first"))  # A peer's very first uploads can race, which is another fault.
        ran = new.command("import", ada.root / "backup", "--replace")
        lacking = sorted(set(listed(ada)) - set(listed(new)))
        expect(not lacking, f"the restored fleet lacks {lacking}, and the import ended with exit {ran.returncode}")


def paste_after_a_delete(text, deleted, patch):
    """Ada deletes. That reaches Bo's peer, whose client then sends a patch with a base from before."""
    with fleet("ada", "bo", voters=["ada"], scale=1) as (ada, bo):
        ada.write("checks", text)
        until("the text spreads", lambda: bo.text("checks") == text)
        time.sleep(20)  # A change that is only seconds old can raise a conflict.
        base = bo.call(path("checks"))["version"]
        ada.edit("checks", [text.index(deleted), len(deleted), ""])
        until("the delete spreads", lambda: bo.text("checks") != text)
        time.sleep(25)
        status, _ = post(bo, path("checks") + "/edits", {"id": "paste", "base": base, "patches": [patch]})
        until("both agree", lambda: ada.text("checks") == bo.text("checks"))
        time.sleep(0 if status == 409 else 15)
        expect(
            status == 409,
            f"the answer was {status}, the deleted {deleted!r} is back in {ada.text('checks')!r}, "
            f"and there is {'a' if conflicts(ada) else 'no'} conflict",
        )


@case
def paste_undoes_a_delete_of_a_line_that_recurs():
    text = f"Skidoo 1\nBrakes: good\nSkidoo 2\nBrakes: {'fair' if CONTROL else 'good'}\n"
    paste_after_a_delete(text, "Brakes: good\n", [0, len(text), text + "Skidoo 3\nBrakes: worn\n"])


@case
def replacement_undoes_a_delete_of_all_its_text():
    line = "Open the drain valve before starting.\n"
    text = f"Checks\n{line}Start the pump.\nEnd\n"
    old = text if CONTROL else line
    paste_after_a_delete(text, line, [text.index(old), len(old), old.replace("starting", "start-up")])


@case
def long_paste_undoes_a_crossing_delete():
    with fleet("ada", "bo", voters=["ada"], scale=1) as (ada, bo):
        rows = [f"part {n} stock 45\n" for n in range(6000)]
        text, changed = "".join(rows), range(1, 1000 if CONTROL else 6000, 2)
        ada.write("stores", text)
        until("the text spreads", lambda: bo.text("stores") == text)
        bo.stop()
        ada.edit("stores", [text.index(rows[5000]), len(rows[5000]), ""])
        pause(ada)
        bo.start()
        bo.edit("stores", [0, len(text), "".join(it[:-2] + "4\n" if n in changed else it for n, it in enumerate(rows))])
        resume(ada)
        until("both agree", lambda: ada.text("stores") == bo.text("stores"))
        expect(
            rows[5000] not in ada.text("stores"),
            f"the deleted row {rows[5000]!r} is back, though the paste had left it as it was",
        )


def longest_wait_of_a_save(peer, edits):
    """Also the peer's greatest memory, in MiB."""
    waits, is_over = [0.0], threading.Event()

    def save():
        while not is_over.wait(0.05):
            began = time.monotonic()
            peer.write("log", "x\n")
            waits.append(time.monotonic() - began)

    saver = threading.Thread(target=save)
    saver.start()
    try:
        peer.edit("table", *edits)
    finally:
        is_over.set()
        saver.join()
    status = Path(f"/proc/{peer.pid}/status").read_text()
    return max(waits), int(status.split("VmHWM:")[1].split()[0]) >> 10


def replacements(pairs):
    """A patch for each. The control sends the delete and the insert as two patches, which the peer does not narrow."""
    patches, at = [], 0
    for old, new in pairs:
        patches += [[at, len(old), ""], [at, 0, new]] if CONTROL else [[at, len(old), new]]
        at += len(new)
    return patches


@case
def rewriting_rows_freezes_the_peer():
    draw = random.Random(1)
    row = lambda n: f"k{n} " + " ".join(f"f{field} {draw.randrange(100, 999)}" for field in range(30)) + "\n"  # noqa: E731
    pairs = [(row(n), row(n)) for n in range(4000)]
    with fleet("ada", scale=1) as (ada,):
        ada.write("table", "".join(old for old, _ in pairs))
        wait, memory = longest_wait_of_a_save(ada, replacements(pairs))
        expect(
            wait < 5 and memory < 300,
            f"for an edit of 0.9 MB, a save to another document waited {wait:.0f} s, and the peer took {memory} MiB",
        )


@case
def one_large_paste_freezes_the_peer():
    draw = random.Random(1)
    row = lambda: " ".join(draw.choices("0123456789", k=40)) + "\n"  # noqa: E731
    old = [row() for _ in range(100_000)]
    new = [row() if n % 10_000 else it for n, it in enumerate(old)]
    with fleet("ada", scale=1) as (ada,):
        ada.write("table", "".join(old))
        wait, _ = longest_wait_of_a_save(ada, replacements([("".join(old), "".join(new))]))
        expect(wait < 5, f"for one patch of 8 MB, a save to another document waited {wait:.0f} s")


@case
def mirror_fills_the_disk_again_and_again():
    with tempfile.TemporaryDirectory() as volume:
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={800 if CONTROL else 400}m", "small", volume], check=True)
        ada = Peer(Path(volume), "ada", 1)
        try:
            ada.set_up("init", kbit=100_000)
            ada.write("log", "Day 1.\n")
            with mirror(ada):
                put(ada, "survey.mp4", os.urandom(220 << 20))
                time.sleep(10)
                answers, least = [], 1 << 40
                for _ in range(1500):
                    answers.append(post(ada, path("log") + "/append", {"id": ada.new_id(), "text": "x\n"})[0])
                    room = os.statvfs(volume)
                    least = min(least, room.f_bavail * room.f_frsize)
                    time.sleep(0.02)
                expect(
                    set(answers) == {200},
                    f"{answers.count(507)} of 1500 edits got disk-full; the free space fell to {least >> 20} MiB",
                )
        finally:
            ada.stop(signal.SIGKILL)
            subprocess.run(["umount", "-l", volume])


@case
def changed_picture_does_not_follow_a_rename():
    with fleet("ada", scale=1) as (ada,):
        ada.write("manual/pump.md", "![](valve.svg)\nSet 45 psi.\n")
        put(ada, "manual/valve.svg", b"<svg>45</svg>")
        work = ada.root / "work"
        ada.cli("export", work)
        if not CONTROL:
            ada.cli("mv", "manual", "handbook")
        for file in (work / "manual").iterdir():
            file.write_text(file.read_text().replace("45", "55"))
        ran = ada.command("import", work)
        if CONTROL:
            ada.cli("mv", "manual", "handbook")
        expect(
            soon(lambda: attachments(ada) == {"handbook/valve.svg": b"<svg>55</svg>"}, 35, 1),
            f"the text reads {ada.text('handbook/pump.md')!r} beside {attachments(ada)}; the import gave {said(ran)}",
        )


@case
def put_back_lands_under_another_heading():
    text = f"Skidoo 1\nBrakes: {'fair' if CONTROL else 'good'}\nSkidoo 2\nBrakes: not checked\n"
    with fleet("ada", scale=1) as (ada,):
        ada.write("checks", text)
        with mirror(ada) as folder:
            folder.shows("checks", text)
            folder.read("checks")  # A second editor.
            folder.save("checks", text.replace("not checked", "FAILED, do not drive"))
            folder.save("checks", text.replace("not checked", "good"))
            report = ada.cli("mirror", folder.folder, "--replaced").split()[0]
            ada.cli("mirror", folder.folder, "--put-back", report)
            now = ada.text("checks")
            expect(
                now.index("FAILED") > now.index("Skidoo 2"), f"the line of Skidoo 2 went back under Skidoo 1: {now!r}"
            )


@case
def renamed_attachments_lose_their_privacy():
    os.umask(0o022)
    name = "notes.md" if CONTROL else "x-ray.png"
    with fleet("ada", scale=1) as (ada,):
        ada.write(f"medical/{name}", "Private.\n") if CONTROL else put(ada, f"medical/{name}", b"Private.\n")
        with mirror(ada) as folder:
            folder.shows(f"medical/{name}", "Private.\n")
            (folder.folder / "medical").chmod(0o700)
            (folder.folder / "medical" / name).chmod(0o600)
            ada.cli("mv", "medical", "health")
            folder.shows(f"health/{name}", "Private.\n")
            modes = [oct((folder.folder / it).stat().st_mode & 0o777) for it in ("health", f"health/{name}")]
            expect(modes == ["0o700", "0o600"], f"the folder and its file had 0o700 and 0o600, and now have {modes}")


def a_moment():
    time.sleep(3)
    moment = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(3)
    return moment


@case
def restore_all_brings_back_a_file_that_was_not_previewed():
    with fleet("ada", scale=1) as (ada,):
        put(ada, "wrong-chart.pdf", binary("chart"))
        if CONTROL:
            ada.cli("rm", "wrong-chart.pdf")
        moment = a_moment()
        ada.edit("log", [0, 3, ""])
        preview = ada.cli("restore", "--all", "--before", moment)
        if not CONTROL:
            ada.cli("rm", "wrong-chart.pdf")
        ran = ada.command("restore", "--all", "--before", moment, "--yes")
        expect(
            not listed(ada) or "wrong-chart.pdf" in preview,
            f"wrong-chart.pdf was deleted after the preview, and is back; the restore ended with exit {ran.returncode}",
        )


@case
def restore_all_brings_back_a_file_that_did_not_exist_then():
    with fleet("ada", scale=1) as (ada,):
        moment, name = a_moment(), "passport.md" if CONTROL else "passport.pdf"
        ada.write(name, "By mistake.\n") if CONTROL else put(ada, name, binary("by mistake"))
        ada.cli("rm", name)
        ada.command("restore", "--all", "--before", moment, "--yes")
        expect(
            name not in [*listed(ada), *(it["name"] for it in ada.call("/v1/docs"))],
            f"{name} was added and deleted after that time, and is back",
        )


@case
def python_upload_from_a_pipe_saves_only_its_end():
    script = "import driftline, sys; print(driftline.Peer(sys.argv[1]).upload('cast.gz', '/dev/stdin').size)"
    with fleet("ada", scale=1) as (ada,):
        options = {
            "stdin": subprocess.PIPE,
            "stdout": subprocess.PIPE,
            "env": {**os.environ, "PYTHONPATH": "clients/python/src"},
        }
        upload = subprocess.Popen([sys.executable, "-B", "-c", script, ada.dir], **options)
        for piece in range(20):
            upload.stdin.write(bytes([piece]) * 100_000)
            upload.stdin.flush()
            if piece == 10 and not CONTROL:
                ada.stop(signal.SIGKILL)
                ada.start()
        upload.communicate(timeout=60)
        sizes = {name: it["size"] for name, it in listed(ada).items()}
        expect(
            upload.returncode != 0 or sizes == {"cast.gz": 2_000_000},
            f"2,000,000 bytes were piped in, upload returned, and the fleet has {sizes}",
        )


@case
def python_download_denies_a_file_that_is_arriving():
    sys.path.insert(0, "clients/python/src")
    import driftline

    with fleet("ada", scale=1) as peers:
        ada, camp = peers[0], another(peers, "camp")
        put(ada, "ice/core.pdf", binary("core"))
        camp.prepare("join", ada.cli("invite"), "--folders", "/", site="camp", kbit=100_000)
        camp.start()
        until("the camp has the log", camp.text)
        if not CONTROL:
            pause(ada)
        camp.call("/v1/folders", {"chosen": None}, "PUT")
        soon(lambda: listed(camp), 5)
        threading.Timer(3, resume, [ada]).start()
        try:
            driftline.Peer(camp.dir, patience=60).download("ice/core.pdf", ada.root / "core.pdf")
        except driftline.Refused as refusal:
            until("the file comes", lambda: listed(camp))
            raise Broken(f"download did not wait, and raised {refusal.code}; the file came a moment later") from None


@case
def append_drops_its_lines_at_a_hang_up():
    with fleet("ada", scale=1) as (ada,):
        append = subprocess.Popen(
            ada.line("append", "log"),
            stdin=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL),
        )
        print("12:00,-21.4", file=append.stdin, flush=True)
        until("the first line is saved", lambda: "12:00" in ada.text())
        ada.stop()
        print("12:01,-21.5", file=append.stdin, flush=True)
        time.sleep(2)
        append.send_signal(signal.SIGTERM if CONTROL else signal.SIGHUP)
        append.wait(30)
        expect("12:01,-21.5" in append.stderr.read(), "a line that waited for the peer was neither saved nor printed")


@case
def picture_renamed_by_case_gets_a_wrong_file_name():
    with fleet("ada", scale=1) as (ada,):
        old, work = "tap.png" if CONTROL else "Valve.PNG", ada.root / "work"
        put(ada, old, binary("valve"))
        ada.cli("export", work)
        ada.cli("mv", old, "valve.png")
        ada.cli("export", work)
        ada.cli("export", work)
        expect(
            (work / "valve.png").exists(),
            f"the only picture is valve.png, and its file is {[it.name for it in work.glob('*.png')]}",
        )


if __name__ == "__main__":
    main()
