"""Loggers, `git clean` and old disks under `mirror`, and what `import`, `edit` and Python's client do with files.

It needs root, git, logrotate and vim.
"""

import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from runner import CASES, CONTROL, case, main

# isort: split
from peers import Broken, Peer, WebSocket, expect, fleet, soon, until

from clients import Mirror, attachments, binary, conflicts, listed, mirror, names, put, said

sys.path.insert(0, "clients/python/src")
CASES.clear()  # Those of clients.py.


def git(folder, *words):
    subprocess.run(
        ["git", "-c", "user.name=a", "-c", "user.email=a@b", "-C", folder, *words], capture_output=True, check=True
    )


USER = {"user": 1000, "group": 1000, "extra_groups": []}


@contextmanager
def mirror_of_an_ordinary_user():
    """Ada's peer and its mirror run as user 1000. This script stays root, as a system's logger is."""
    with fleet("ada", "bo", voters=["bo"], scale=1) as (ada, bo):
        ada.stop()
        subprocess.run(["chown", "-R", "1000:1000", ada.dir], check=True)
        os.chown(ada.root, 1000, 1000)
        ada.root.chmod(0o755)
        ada.start(**USER)
        folder = Mirror(ada)
        with open(folder.log, "a") as log:
            folder.process = subprocess.Popen(
                ada.line("mirror", folder.folder), stdout=subprocess.DEVNULL, stderr=log, **USER
            )
        try:
            folder.shows("log", "Day 1.\n")
            yield ada, bo, folder
        finally:
            folder.stop(signal.SIGKILL)


def rotated_under_a_logger(how):
    with mirror_of_an_ordinary_user() as (ada, bo, folder):
        log = folder.folder / "wind.log"
        logger = open(log, "a", buffering=1)  # noqa: SIM115
        if CONTROL:
            os.chown(log, 1000, 1000)
        for n in range(3):
            logger.write(f"old reading {n}\n")
            time.sleep(1)
        until("Bo has the readings", lambda: "reading 2" in bo.text("wind.log"))
        (ada.root / "rotate.conf").write_text(f"{log} {{\n rotate 5\n {how}\n}}\n")
        subprocess.run(["logrotate", "-f", "-s", ada.root / "rotate.state", ada.root / "rotate.conf"], check=True)
        if how == "create":
            logger.close()  # As at the SIGHUP of a `postrotate`.
            logger = open(log, "a", buffering=1)  # noqa: SIM115
        time.sleep(8)
        bo.write("wind.log", "Vane iced up.\n")
        until("the file has the note", lambda: b"Vane" in folder.read("wind.log"))
        time.sleep(2)
        for n in range(5):
            logger.write(f"new reading {n}\n")
            time.sleep(1)
        links = os.fstat(logger.fileno()).st_nlink
        logger.close()
        time.sleep(4)
        texts = {name: bo.text(name) for name in names(bo) if name != "log"}
        in_files = [it for it in folder.files() if b"new reading" in folder.read(it)]
        expect(
            "new reading 4" in texts["wind.log"],
            f"five readings are in no document: {texts}; the files that have them are "
            f"{in_files}, the logger's file has {links} names, and mirror said {folder.said()!r}",
        )


@case
def mirror_deletes_the_file_of_a_root_logger_after_rotation():
    rotated_under_a_logger("create")


@case
def mirror_deletes_the_file_of_a_root_logger_after_copytruncate():
    rotated_under_a_logger("copytruncate")


@case
def mirror_locks_another_users_logger_out():
    with mirror_of_an_ordinary_user() as (ada, bo, folder):
        folder.folder.chmod(0o777)

        def echo(line):
            return subprocess.run(
                ["sh", "-c", f"echo {line} >> wind.log"],
                cwd=folder.folder,
                user=1001,
                group=1001,
                extra_groups=[],
                umask=0o022,
                capture_output=True,
                text=True,
            )

        echo("reading 1")
        until("Bo has it", lambda: bo.text("wind.log"))
        if not CONTROL:
            bo.write("wind.log", "Vane iced up.\n")
            folder.shows("wind.log", "reading 1\nVane iced up.\n")
        ran = echo("reading 2")
        expect(
            soon(lambda: "reading 2" in bo.text("wind.log"), 6),
            f"the logger got {said(ran)}; its file now belongs to {(folder.folder / 'wind.log').stat().st_uid}; "
            f"mirror said {folder.said()!r}",
        )


def readings_after(fault, *others, voter):
    with fleet("ada", *others, voters=[voter], scale=1) as (ada, *rest):  # noqa: SIM117
        with mirror(ada) as folder, open(folder.folder / "wind.log", "a", buffering=1) as logger:
            count = iter(range(1000))

            def read(times):
                for _ in range(times):
                    logger.write(f"reading {next(count)}.\n")
                    time.sleep(1)

            read(3)
            fault(ada, rest, folder, read)
            time.sleep(10)
            read(3)
            last = f"reading {next(count) - 1}."
            logger.close()
            expect(
                soon(lambda: last in ada.text("wind.log"), 20),
                f"{last!r} is not in {ada.text('wind.log')!r}, also after the logger has closed its file; "
                "the files are "
                f"{ {it: folder.read(it).count(b'reading') for it in folder.files()} }, "
                f"and mirror said {list(dict.fromkeys(folder.said().splitlines()))}",
            )


@case
def after_a_restored_disk_a_logger_is_never_imported_again():
    def fault(ada, rest, folder, read):
        until("Bo has the log", lambda: "reading 2" in rest[0].text("wind.log"))
        rest[0].stop()  # Out of contact.
        ada.stop()
        subprocess.run(["cp", "-a", ada.dir, ada.root / "backup"], check=True)
        ada.start()
        read(3)
        time.sleep(3)
        ada.stop()
        if not CONTROL:
            subprocess.run(["rm", "-r", ada.dir], check=True)
            (ada.root / "backup").rename(ada.dir)
        ada.start()
        rest[0].start()
        until("Ada is confirmed", lambda: ada.status()["confirmed"])
        time.sleep(15)

    readings_after(fault, "bo", voter="bo")


def kept_file_is_cleaned_away(ada, bo, folder, clean):
    with open(folder.folder / "wind.log", "a", buffering=1) as logger:
        logger.write("reading 0\n")
        until("Bo has the log", lambda: bo.text("wind.log"))
        yield
        bo.write("wind.log", "Vane iced up.\n")
        folder.shows("wind.log", "reading 0\nVane iced up.\n")
        logger.write("reading 1\n")
        until("the kept file is imported", lambda: "reading 1" in bo.text("wind.log"))
        time.sleep(3)
        clean()
        time.sleep(5)
        for n in range(2, 7):
            logger.write(f"reading {n}\n")
            time.sleep(1)
        links = os.fstat(logger.fileno()).st_nlink
    expect(
        soon(lambda: "reading 6" in bo.text("wind.log"), 8),
        f"readings 2 to 6 are not in {bo.text('wind.log')!r}; the logger's file has {links} names, the folder has "
        f"{folder.files()}, and mirror last said {folder.said().splitlines()[-1]!r}",
    )


@case
def git_clean_x_sends_a_logger_into_the_void():
    with fleet("ada", "bo", voters=["ada"], scale=1) as (ada, bo), mirror(ada) as folder:
        for _ in kept_file_is_cleaned_away(
            ada, bo, folder, lambda: git(folder.folder, "clean", "-fd" if CONTROL else "-fdx")
        ):
            git(folder.folder, "init")
            git(folder.folder, "add", ".")
            git(folder.folder, "commit", "-m", "The log is tracked, so git clean leaves it")


@case
def kept_file_of_a_root_logger_does_not_come_back():
    with mirror_of_an_ordinary_user() as (ada, bo, folder):

        def tidy():
            return subprocess.run("rm -f saved-during-export-*", shell=True, cwd=folder.folder, check=True, **USER)

        for _ in kept_file_is_cleaned_away(ada, bo, folder, tidy):
            if CONTROL:
                os.chown(folder.folder / "wind.log", 1000, 1000)
                time.sleep(2)


@case
def rotation_garbles_a_log_under_encoding():
    rows = [f"1{n}:00 -1{n}°C Tromsø\n" for n in range(3)]
    with fleet("ada", "bo", voters=["ada"], scale=1) as (ada, bo):
        folder = Mirror(ada)
        with open(folder.log, "a") as log:
            folder.process = subprocess.Popen(
                ada.line("mirror", folder.folder, "--encoding", "windows-1252"), stdout=log, stderr=log
            )
        try:
            folder.shows("log", "Day 1.\n")
            for row in rows:
                with open(folder.folder / "met.log", "ab") as file:
                    file.write(row.encode("cp1252"))
                time.sleep(1.5)
            until("Bo has the rows", lambda: bo.text("met.log") == "".join(rows))
            if not CONTROL:
                bo.write("met.log", "Sensor cleaned.\n")
                folder.shows("met.log", "".join(rows) + "Sensor cleaned.\n")
            (ada.root / "rotate.conf").write_text(f"{folder.folder}/met.log {{\n rotate 5\n create\n}}\n")
            subprocess.run(["logrotate", "-f", "-s", ada.root / "rotate.state", ada.root / "rotate.conf"], check=True)
            until("the archive is in", lambda: bo.text("met.log.1"))
            time.sleep(3)
            texts = {name: bo.text(name) for name in names(bo) if name != "log"}
            expect(
                all(row in "".join(texts.values()) for row in rows),
                f"the rows are in no document: {texts}; {len(conflicts(bo))} conflicts; "
                f"mirror said {folder.said().splitlines()[1:]}",
            )
        finally:
            folder.stop(signal.SIGKILL)


@contextmanager
def cleaned_mirror():
    with fleet("ada", scale=1) as (ada,):
        for name in "ab":
            put(ada, f"{name}.jpg", binary(name))
        with mirror(ada) as folder:
            folder.shows("a.jpg", binary("a"))
            folder.shows("b.jpg", binary("b"))
            git(folder.folder, "init")
            git(folder.folder, "add", ".")
            git(folder.folder, "commit", "-m", "all")
            time.sleep(2)
            if not CONTROL:
                git(folder.folder, "clean", "-fdx")
            time.sleep(8)
            yield ada, folder


@case
def after_git_clean_deleted_pictures_come_back():
    with cleaned_mirror() as (ada, folder):
        ada.cli("rm", "a.jpg")
        ada.cli("mv", "b.jpg", "c.jpg")
        time.sleep(5)
        files = folder.files()
        folder.stop()
        folder.start()
        time.sleep(5)
        expect(
            list(listed(ada)) == ["c.jpg"],
            f"after `rm a.jpg` and `mv b.jpg c.jpg` the folder had {files}, and after a "
            f"restart of mirror the fleet lists {list(listed(ada))}; mirror said {folder.said()!r}",
        )


@case
def after_git_clean_a_saved_picture_is_undone():
    with cleaned_mirror() as (ada, folder):
        folder.save("a.jpg", binary("corrected"), 5)
        expect(
            attachments(ada)["a.jpg"] == folder.read("a.jpg") == binary("corrected"),
            f"the file has {folder.read('a.jpg')} again, and the fleet {attachments(ada)}; "
            f"mirror said {folder.said()!r}",
        )


@case
def python_watch_stalls_on_a_burst():
    import driftline

    burst = 5 if CONTROL else 200
    with fleet("ada", scale=1) as (ada,):
        seen, errors = [""], []

        def watch():
            try:
                for document in driftline.Peer(ada.dir, patience=10).watch("log"):
                    seen[0] = document.text
            except driftline.Error as error:
                errors.append(error)

        threading.Thread(target=watch, daemon=True).start()
        until("it watches", lambda: seen[0])
        logger = WebSocket(ada)
        for turn in range(90):
            logger.send(
                *[{"type": "append", "doc": "log", "id": f"{turn}-{n}", "text": f"{turn}-{n}\n"} for n in range(burst)]
            )
            for _ in range(burst):
                logger.next("saved")
            began = time.monotonic()
            soon(lambda turn=turn: seen[0].endswith(f"{turn}-{burst - 1}\n") or errors, 70, 0.001)
            lag, asked = time.monotonic() - began, time.monotonic()
            ada.status()
            expect(
                not errors and lag < 8,
                f"at burst {turn} `watch` yielded nothing for {lag:.1f} s, and raised {errors}; "
                f"the peer answers in {time.monotonic() - asked:.3f} s",
            )
            time.sleep(random.uniform(0.985, 0.999))


@case
def python_cannot_find_a_peer_that_started_on_a_full_disk():
    import driftline

    with tempfile.TemporaryDirectory() as root:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", root], check=True)
        ada = Peer(Path(root), "ada", 1)
        try:
            ada.set_up("init", kbit=1000)
            ada.write("log", "Day 1.\n")
            ada.stop()
            if CONTROL:
                ada.start()
            subprocess.run(f"cat /dev/zero > {root}/fill", shell=True, stderr=subprocess.DEVNULL)
            if not CONTROL:
                ada.start()
            try:
                driftline.Peer(ada.dir, patience=15).read("log")
            except driftline.NoAnswer as error:
                raise Broken(
                    f"`driftline cat` gives {ada.cli('cat', 'log')!r}, and Python's `read` {error!r}"
                ) from None
        finally:
            ada.stop(signal.SIGKILL)
            subprocess.run(["umount", root])


@case
def import_into_overwrites_a_document_that_was_filed_away():
    monday, tuesday = "depth,temp\n1,2.5\n2,2.4\n", "depth,temp\n10,7.5\n20,7.4\n"
    with fleet("ada", scale=1) as (ada,):
        card = ada.root / "card"
        card.mkdir()
        (card / "cast.csv").write_text(monday)
        ada.cli("import", card, "--into", "inbox")
        ada.cli("mv", "inbox/cast.csv", "archive/monday.csv")
        (card / "cast.csv").unlink()
        (card / "cast.csv").write_text(tuesday)
        ran = ada.command("import", card, "--into", "inbox2" if CONTROL else "inbox")
        texts = {name: ada.text(name) for name in names(ada) if name != "log"}
        expect(monday in texts.values(), f"Monday's rows are in no document: {texts}; import said {said(ran)}")


@case
def edit_deletes_what_was_saved_beside_its_copy():
    with fleet("ada", scale=1) as (ada,):
        scratch = ada.root / "tmp"
        scratch.mkdir()
        write = "wq" if CONTROL else "saveas %.txt"
        editor = f"vim -Es -c '$put =\\\"An hour of work.\\\"' -c '{write}' -c q"
        ran = ada.command(
            "edit", "log", env={**os.environ, "VISUAL": editor, "TMPDIR": str(scratch)}, stdin=subprocess.DEVNULL
        )
        left = [it for it in scratch.rglob("*") if it.is_file()]
        expect("An hour" in ada.text() or left, f"the saved text is in no document and no file; edit said {said(ran)}")


if __name__ == "__main__":
    main()
