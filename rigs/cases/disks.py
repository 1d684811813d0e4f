#!/usr/bin/env python3
"""Faults of the disk. Run from the project's root, after a release build: disks.py [CASE…]

The cases with a `Drive` run a peer on the kernel's own ext4, over a block device whose sectors can fail. They need root,
/dev/fuse, `losetup` and `mkfs.ext4`, and mount only inside a namespace of their own. `snapshot_with_memory` needs `cc`.
With CONTROL=1 every case runs without its trigger, and must hold.
"""
import ctypes
import errno
import fcntl
import multiprocessing
import os
import random
import resource
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from peers import *

TRIGGER = not os.environ.get("CONTROL")
PAGE, SECTOR = 4096, 512
LIBC = ctypes.CDLL(None)


def sh(*command):
    ran = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120)
    if ran.returncode:
        raise Refused(f"set-up: {command[0]}: {ran.stderr.strip()}")
    return ran.stdout.strip()


class Faults(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in ("unreadable", "to_tear", "keeps_old", "torn", "is_off", "reads_fail")]


class Drive:
    """A file system on a loop device on a file that this class serves by FUSE. As on a real drive, a write heals a sector."""
    BYTES = 256 << 20

    def __init__(self, root, inode_bytes=256):
        self.image, self.file, self.volume = root / "image", root / "drive", root / "volume"
        self.file.touch()
        self.volume.mkdir()
        with self.image.open("wb") as image:
            image.truncate(self.BYTES)
        sh("mkfs.ext4", "-q", "-b", PAGE, "-I", inode_bytes, "-E", "lazy_itable_init=0,lazy_journal_init=0", self.image)
        self.faults = multiprocessing.RawValue(Faults, -1, -1)
        new_mounts, private = 0x20000, 1 << 18 | 1 << 14
        if LIBC.unshare(new_mounts) or LIBC.mount(None, b"/", None, private, None):
            raise Refused("set-up: no mount namespace")
        fuse = os.open("/dev/fuse", os.O_RDWR)
        if LIBC.mount(b"drive", bytes(self.file), b"fuse", 0, f"fd={fuse},rootmode=100000,user_id=0,group_id=0".encode()):
            raise Refused("set-up: no FUSE")
        self.server = multiprocessing.get_context("fork").Process(target=self.serve, args=(fuse,), daemon=True)
        self.server.start()
        os.close(fuse)
        self.device = sh("losetup", "--find", "--show", self.file)
        sh("mount", "-n", self.device, self.volume)

    def reboot(self):
        """Empties the page cache. After a power cut, all that had not reached the drive is gone."""
        sh("umount", "-n", self.volume)
        self.faults.is_off = self.faults.torn = 0
        sh("mount", "-n", self.device, self.volume)

    def sector_of(self, file, offset):
        with file.open("rb") as it:
            block, = struct.unpack("i", fcntl.ioctl(it, 1, struct.pack("i", offset // PAGE)))  # FIBMAP
        return block * PAGE + offset % PAGE // SECTOR * SECTOR

    def zero(self, sector):
        with self.image.open("r+b") as image:
            os.pwrite(image.fileno(), bytes(SECTOR), sector)

    def close(self):
        self.faults.unreadable, self.faults.reads_fail = -1, 0
        subprocess.run(["umount", "-n", self.volume])
        subprocess.run(["losetup", "-d", self.device])
        LIBC.umount2(bytes(self.file), 2)
        self.server.join(5)
        self.server.kill()

    def serve(self, fuse):
        INIT, GETATTR, OPEN, READ, WRITE, FSYNC, UNANSWERED, HARMLESS = 26, 3, 14, 15, 16, 20, (2, 36, 42), (18, 25)
        image, faults = os.open(self.image, os.O_RDWR), self.faults
        while True:
            try:
                request = os.read(fuse, 2 << 20)
            except OSError:
                return
            _, call, unique = struct.unpack_from("<IIQ", request)
            error, reply = 0, b""
            if faults.torn and time.time() > off_at:
                faults.is_off = 1
            if call in (READ, WRITE):
                _, offset, size = struct.unpack_from("<QQI", request, 40)
                covered = range(offset, offset + size)
            if call == INIT:
                reply = struct.pack("<IIIIHHI", 7, 22, 0, 1 << 5, 0, 0, 1 << 17)
            elif call == GETATTR:
                sizes = self.BYTES, self.BYTES // SECTOR
                reply = struct.pack("<QII6Q10I", 3600, 0, 0, 1, *sizes, *[0] * 6, 0o100600, 1, 0, 0, 0, SECTOR, 0)
            elif call == OPEN:
                reply = struct.pack("<QII", 0, 1, 0)  # With no cache.
            elif call == READ and (faults.unreadable in covered or faults.reads_fail):
                error = errno.EIO
            elif call == READ:
                reply = os.pread(image, size, offset)
            elif call in (WRITE, FSYNC) and faults.is_off:
                error = errno.EIO
            elif call == FSYNC and faults.torn:  # It is never confirmed, but writes that are on their way still land.
                error = errno.EIO
            elif call == WRITE:
                torn = os.pread(image, SECTOR, faults.to_tear) if faults.keeps_old and faults.to_tear >= 0 else bytes(SECTOR)
                reply = struct.pack("<II", os.pwrite(image, request[80:80 + size], offset), 0)
                if faults.unreadable in covered:
                    faults.unreadable = -1
                if faults.to_tear in covered:
                    os.pwrite(image, torn, faults.to_tear)
                    faults.to_tear, faults.torn, off_at = -1, 1, time.time() + 0.15
            elif call in UNANSWERED:
                continue
            elif call not in (FSYNC, *HARMLESS):
                error = errno.ENOSYS
            os.write(fuse, struct.pack("<IiQ", 16 + len(reply), -error, unique) + reply)


@contextmanager
def peer_on_a_drive(scale=10, inode_bytes=256):
    """A fleet of one. It stands for any peer with edits that have not left yet."""
    with tempfile.TemporaryDirectory() as root:
        drive = Drive(Path(root), inode_bytes)
        peer = Peer(drive.volume, "a", scale, PROGRAM)
        try:
            peer.set_up("init", kbit=100_000)
            yield peer, drive
        finally:
            peer.stop(signal.SIGKILL)
            drive.close()


def fill(peer, docs, count, length, seed=1):
    """Adds text that does not compress, and notes it in `docs`."""
    rng = random.Random(seed)
    for name in (f"doc-{number}" for number in range(count)):
        peer.write(name, text := rng.randbytes(length // 2).hex())
        docs[name] = docs.get(name, "") + text
    return docs


def harmed(peer, docs):
    """The documents that lack saved text, once the peer saves again or has had a minute for that."""
    def is_whole(name):
        try:
            return peer.text(name).startswith(docs[name])
        except Refused:
            return False
    soon(lambda: peer.write("probe", "x") is None or True, 40)
    return [name for name in docs if not is_whole(name)]


def summary(peer, lost, docs):
    status = peer.status()
    return (f"{len(lost)} of {len(docs)} documents lack saved text; it is {status['state']}, "
            f"lists {len(status['damaged'])} as damaged, and reports {status['losses']} losses")


def newest_tail(log):
    """Where the page with a log's last commit begins, and how many bytes of commits it says that the log has."""
    with log.open("rb") as file:
        _, length, at = max((*struct.unpack("<8xQQ", os.pread(file.fileno(), 24, at)), at) for at in (0, PAGE))
    return at, length


def doctor(peer):
    return " ".join(peer.cli("doctor", check=False).splitlines())


def passing_read_errors(fail=TRIGGER):
    """For half a minute the drive answers reads with EIO, beneath a running peer. No byte on it is ever damaged."""
    with peer_on_a_drive() as (a, drive):
        docs = fill(a, {}, 200, 20_000)
        stop(a)
        start(a)
        a.write("probe", "x")
        drive.faults.reads_fail = fail
        time.sleep(30)
        drive.faults.reads_fail = 0
        time.sleep(5)
        a.stop()
        drive.reboot()
        start(a)
        expect(not (lost := harmed(a, docs)), summary(a, lost, docs))


def passing_read_errors_at_a_start(fail=TRIGGER):
    """The same for five seconds, from the moment at which a start has read the table and comes to the logs."""
    with peer_on_a_drive(scale=1) as (a, drive):
        docs = fill(a, {}, 20, 200)
        a.stop(signal.SIGKILL)
        drive.reboot()
        for file in [it for it in a.dir.rglob("*") if it.is_file() and "log" not in it.name]:
            file.read_bytes()
        for file in a.dir.glob("data/*log*"):
            drive.sector_of(file, 0)
        (a.dir / "warm").write_text("The file system's own records are in the cache too.")
        sh("sync", "-f", a.dir)
        drive.faults.reads_fail = fail
        a.launch(scale=1)
        time.sleep(5)
        drive.faults.reads_fail = 0
        until("it answers", a.status)
        time.sleep(3)
        a.stop()
        drive.reboot()
        start(a)
        expect(not (lost := harmed(a, docs)), summary(a, lost, docs))


def one_unreadable_sector(unreadable=TRIGGER):
    """One sector of 512 bytes in the table is unreadable. The control zeroes it instead.

    The kernel then fails the whole folio around it, of 64 pages. Up to twelve places at the start of one are tried in turn."""
    with peer_on_a_drive() as (a, drive):
        docs = fill(a, {}, 40, 200_000)
        stop(a)
        sh("cp", "-a", a.dir, backup := drive.image.parent / "backup")
        table, outcomes = a.dir / "data" / "blobs.redb", []
        held = table.read_bytes()
        used = [at for at in range(256 * PAGE, len(held), 64 * PAGE) if any(held[at:at + SECTOR])]
        for offset in random.Random(1).sample(used, 12):
            shutil.rmtree(a.dir)
            sh("cp", "-a", backup, a.dir)
            drive.reboot()
            sector = drive.sector_of(table, offset)
            drive.faults.unreadable = sector if unreadable else drive.zero(sector) or -1
            drive.reboot()
            start(a)
            if lost := harmed(a, docs):
                outcomes.append(summary(a, lost, docs))
            a.stop(signal.SIGKILL)
            drive.faults.unreadable = -1
            if outcomes:
                break
        expect(not outcomes, f"with the sector at byte {offset}, {' '.join(outcomes)}")


def unreadable_end_of_the_parity(at_the_end=TRIGGER):
    """The last sector of `blobs.parity` is unreadable. The control takes its first."""
    with peer_on_a_drive() as (a, drive):
        fill(a, {}, 20, 2_000)
        stop(a)
        parity = a.dir / "data" / "blobs.parity"
        drive.faults.unreadable = drive.sector_of(parity, parity.stat().st_size - 1 if at_the_end else 0)
        drive.reboot()
        said = doctor(a)
        for _ in range(2):
            start(a)
            saves, problem = soon(lambda: a.write("log", "Day 2.\n") is None or True, 40), a.status()["problem"]
            stop(a)
            if saves:
                return
            drive.reboot()
        expect(False, f"it saves nothing, also after a reboot: “{problem}”; the doctor said “{said}”")


def power_cut_tears_the_header(tear=TRIGGER):
    """The power fails in a flush, and the sector with the table's header, which was being written, is left blank.

    There are up to eight such cuts, each followed by a start. In the control that sector keeps what it had."""
    with peer_on_a_drive(scale=1) as (a, drive):
        docs = fill(a, {}, 50, 20_000)
        stop(a)
        start(a)
        drive.faults.keeps_old = not tear
        for cut in range(1, 9):
            fill(a, docs, 1, 20, cut)
            drive.faults.to_tear = drive.sector_of(a.dir / "data" / "blobs.redb", 0)
            try:
                for number in range(1000):
                    a.write(f"more-{number % 10}", random.Random(number).randbytes(10_000).hex())
            except Refused:
                pass
            a.stop(signal.SIGKILL)
            until("the power fails", lambda: drive.faults.torn, 1)
            drive.faults.is_off = 1
            drive.reboot()
            start(a)
            expect(not (lost := harmed(a, docs)), f"after cut {cut}, {summary(a, lost, docs)}")


def doctor_after_a_power_cut(cuts=12):
    """The power fails under load, and so often in a flush. No sector is damaged."""
    with peer_on_a_drive(scale=1) as (a, drive):
        docs, rng = fill(a, {}, 20, 20_000), random.Random(1)
        for cut in range(cuts):
            (mains := threading.Timer(rng.uniform(0.2, 0.8), setattr, (drive.faults, "is_off", 1))).start()
            with suppress(Refused):
                while not drive.faults.is_off:
                    a.write(f"more-{rng.randrange(10)}", rng.randbytes(100_000).hex())
            mains.join()
            a.stop(signal.SIGKILL)
            drive.reboot()
            expect("All is sound" in (said := doctor(a)), f"after cut {cut} it says “{said}”")
            start(a)
            expect(not (lost := harmed(a, docs)) and not a.status()["losses"], f"after cut {cut}, {summary(a, lost, docs)}")
            for name in (f"more-{number}" for number in range(10)):
                with suppress(Refused):
                    a.edit(name, [0, len(a.text(name)), ""])


def blackout_at_a_station():
    """All three voters are on one supply. It fails just after a save that followed a pause, so ext4 loses the files' times."""
    with peer_on_a_drive(scale=5) as (a, drive):
        voters = [a, *(Peer(drive.volume, name, 5, PROGRAM) for name in "bc")]
        try:
            for peer in voters[1:]:
                peer.set_up("join", a.cli("invite"), kbit=100_000)
            until("three vote", lambda: len(a.voters()) == 3)
            for cut in range(2):
                clean_up(*voters)
                time.sleep(12)
                sh("sync", "-f", a.dir)
                a.write("log", f"Generator {cut} is failing.\n")
                time.sleep(1)
                if not TRIGGER:
                    pause(*voters)
                    sh("sync", "-f", a.dir)
                drive.faults.is_off = 1
                for peer in voters:
                    peer.stop(signal.SIGKILL)
                drive.reboot()
                for peer in voters:
                    start(peer)
                expect(is_cleaned_up(*voters, seconds=60), f"after cut {cut} the council waits: {a.status()['waits']}")
        finally:
            for peer in voters:
                peer.stop(signal.SIGKILL)


def power_cut_tears_the_log(tear=TRIGGER):
    """The link has just dropped. Then the power fails, and the log's sector that was being written is left blank."""
    with peer_on_a_drive(scale=1) as (a, drive):
        shore = Peer(drive.image.parent, "shore", 1, PROGRAM)
        try:
            shore.set_up("join", a.cli("invite"), kbit=100_000)
            a.write("log", "Day 1.\n")
            until("the log spreads", lambda: shore.text() == "Day 1.\n")
            time.sleep(3)
            sh("sync", "-f", a.dir)
            shore.stop(signal.SIGKILL)
            a.write("log", "Day 2, " + "wind from the south, " * 30 + "saved.\n")
            log = next(it for it in a.dir.glob("data/*log") if b"Day 2, " in it.read_bytes())
            sector = drive.sector_of(log, len(log.read_bytes()[:newest_tail(log)[0] + PAGE].rstrip(b"\0")) - 1)
            drive.faults.is_off = 1
            a.stop(signal.SIGKILL)
            if tear:
                drive.zero(sector)
            drive.reboot()
            said = doctor(a)
            start(a, shore)
            expect(soon(lambda: "Day 2" in a.text() or a.status()["losses"], 20),
                   f"the saved edit is gone and no loss is reported; the doctor said “{said}”")
        finally:
            shore.stop(signal.SIGKILL)


def zeroed_sector_after_the_table_shrank(paste=TRIGGER):
    """A long paste is deleted and cleaned away. The idle peer is killed, and one sector of its table is zeroed."""
    with fleet("a", scale=10) as (a,):
        def rest():
            time.sleep(2)
            until("it has flushed", lambda: not a.status()["markers"] and not any(newest_tail(it)[1] for it in a.dir.glob("data/*log")))
            time.sleep(2)
        docs = fill(a, {}, 3, 10_000)
        rest()
        a.write("paste", random.Random(2).randbytes(500_000 if paste else 500).hex())
        rest()
        a.edit("paste", [0, len(a.text("paste")), ""])
        rest()
        a.stop(signal.SIGKILL)
        said = doctor(a)
        with (a.dir / "data" / "blobs.redb").open("r+b") as table:
            table.write(bytes(SECTOR))
        start(a)
        expect(not (lost := harmed(a, docs)), f"{summary(a, lost, docs)}; before the damage the doctor said “{said}”")


def snapshot_of_the_drive(is_unsynced=TRIGGER):
    """The drive is imaged beneath a running peer. After a crash, `rsync -r --inplace` puts back the files from that image."""
    for turn in range(3):
        with peer_on_a_drive(scale=1) as (a, drive):
            (old := drive.image.with_name("old")).mkdir()
            a.write("log", "Day 1.\n")
            a.process.send_signal(signal.SIGSTOP)
            os.waitpid(a.process.pid, os.WUNTRACED)
            is_unsynced or sh("sync", "-f", a.dir)
            sh("cp", "--sparse=always", drive.image, image := drive.image.with_name("snapshot"))
            a.process.send_signal(signal.SIGCONT)
            time.sleep(1.1)
            a.write("log", "Day 2.\n")
            a.stop(signal.SIGKILL)
            sh("mount", "-n", "-o", "loop", image, old)
            sh("rsync", "-r", "--inplace", f"{old / a.dir.relative_to(drive.volume)}/.", a.dir)
            sh("umount", "-n", old)
            start(a)
            until("it knows", lambda: a.status()["confirmed"] or a.status()["problem"])
            expect(not a.status()["confirmed"], f"in turn {turn} it calls {a.text()!r} confirmed")


def old_first_sector_of_the_log(is_old=TRIGGER):
    """The log's first sector reads as it did before the last flush. Its copy is sound. The control zeroes that sector."""
    with fleet("a", "ship", voters=["a"], scale=2) as (a, ship):
        stop(a)
        ship.write("log", "Day 2.\n")
        log = next(it for it in ship.dir.glob("data/*log") if b"Day 2." in it.read_bytes())
        old = log.read_bytes()[:SECTOR]
        stop(ship)
        start(ship)
        docs = fill(ship, {}, 20, 200)
        ship.stop(signal.SIGKILL)
        log = next(it for it in ship.dir.glob("data/*log") if docs["doc-0"].encode() in it.read_bytes())
        with log.open("r+b") as file:
            file.write(old if is_old else bytes(SECTOR))
        said = doctor(ship)
        start(ship)
        expect(not (lost := harmed(ship, docs)), f"{summary(ship, lost, docs)}; the doctor said “{said}”")


def older_log_is_emptied_in_a_flush(is_emptied=TRIGGER):
    """A peer is killed while both logs have commits that the table lacks. The older and its copy are then cut to nothing."""
    with fleet("a", scale=1) as (a,):
        def sizes():
            return sorted((newest_tail(a.dir / "data" / it)[1], it) for it in ("first-log", "second-log"))
        for turn in range(200):
            a.write("log", f"Entry {turn}.\n")
            a.write(f"bulk-{turn}", os.urandom(400_000).hex())
            a.write(f"other-{turn}", "Later.\n")
            if 0 < sizes()[0][0] < 4000 and sizes()[1][0] > 2 << 20:
                break
        a.write("last", "The newest commit.\n")
        saved = a.text()
        a.stop(signal.SIGKILL)
        older = sizes()[1][1]
        for name in (older, f"{older}.copy") if is_emptied else ():
            os.truncate(a.dir / "data" / name, 0)
        start(a)
        expect(soon(lambda: a.status()["losses"] or a.text() == saved, 3), "saved edits are gone, and no loss is reported")


def newest_log_is_emptied(is_emptied=TRIGGER):
    """After a power cut the log in use is cut to nothing, then its copy, and then both. Only the last may lose anything."""
    with peer_on_a_drive(scale=1) as (a, drive):
        for day, endings in enumerate([[""], [".copy"], ["", ".copy"]]):
            a.write("log", line := f"Day {day}.\n")
            drive.faults.is_off = 1
            a.stop(signal.SIGKILL)
            drive.reboot()
            log = max(a.dir.glob("data/*log"), key=lambda it: newest_tail(it)[1])
            for ending in endings * is_emptied:
                os.truncate(f"{log}{ending}", 0)
            start(a)
            if len(endings) == 2 and is_emptied:
                expect(soon(lambda: a.status()["losses"], 10), "saved edits are gone, and no loss is reported")
            else:
                expect(soon(lambda: line in a.text() and a.status()["confirmed"], 10) and not a.status()["losses"], str(a.status()))


def chown_without_birth_times(chown=TRIGGER):
    """The only voter stops cleanly, on ext4 with small inodes. `chown -R` makes no copy of it, and a copy in its place is one."""
    with peer_on_a_drive(inode_bytes=128) as (a, drive):
        a.write("log", "Day 1.\n")
        stop(a)
        time.sleep(3)
        chown and sh("chown", "-R", "0:1", a.dir)
        drive.reboot()
        start(a)
        expect(soon(lambda: a.status()["confirmed"], 10), f"it says “{a.status()['problem']}”")
        stop(a)
        sh("mv", a.dir, drive.image.with_name("moved"))
        sh("mv", drive.image.with_name("moved"), a.dir)
        start(a)
        until("it knows", lambda: a.status()["confirmed"] or a.status()["problem"])
        expect(not a.status()["confirmed"], "a copy passes for its original")


def crowd_holds_up_a_busy_peer(crowd=700 if TRIGGER else 500):
    """Three people type, each sync takes 120 ms, and more silent connections come than the peer keeps. It needs `rustc`."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    with fleet("a", scale=1) as (a,):
        rustc, shim = shutil.which("rustc") or Path.home() / ".cargo/bin/rustc", a.root / "bad-disk.so"
        sh(rustc, "--edition=2024", "--crate-type=cdylib", "-O", "-Cpanic=abort", "rigs/promises/src/fleet/bad_disk.rs", "-o", shim)
        stop(a)
        ailing = {**os.environ, "LD_PRELOAD": str(shim), "BAD_DISK": str(a.dir.resolve())}
        a.start(scale=1, env=ailing)
        (a.dir / "ailment").symlink_to("slow")
        def keep_typing():
            link = http.client.HTTPConnection(a.http)
            headers = {"Authorization": "Bearer " + (a.dir / "api-token").read_text().strip(), "Content-Type": "application/json"}
            with suppress(OSError, http.client.HTTPException):
                while True:
                    link.request("POST", path("log") + "/append", json.dumps({"id": uuid.uuid4().hex, "text": "x"}), headers)
                    link.getresponse().read()
        for _ in range(3):
            threading.Thread(target=keep_typing, daemon=True).start()
        time.sleep(1)
        silent, began = [socket.create_connection(a.http.split(":")) for _ in range(crowd)], time.time()
        a.status()
        waited = time.time() - began
        for connection in silent:
            connection.close()
        expect(waited < 8, f"a new client waited {waited:.1f} s")


def old_table_among_new_files(count=20 if TRIGGER else 1):
    """Only `blobs.redb` is put back from a backup. In the control so little has changed that the parity brings it forward."""
    with fleet("a", "ship", voters=["a"], scale=2) as (a, ship):
        stop(a, ship)
        old = (table := ship.dir / "data" / "blobs.redb").read_bytes()
        start(ship)
        docs = fill(ship, {}, count, 1000 * count)
        stop(ship)
        table.write_bytes(old)
        said = doctor(ship)
        start(ship, a)
        lost = harmed(ship, docs)
        expect(not lost or soon(lambda: ship.status()["losses"], 10), f"{summary(ship, lost, docs)}; the doctor said “{said}”")


def restored_in_place(skip_equal_files=TRIGGER):
    """The only voter's `data` is put back as `rsync --inplace` does it. The control overwrites equal files too."""
    with fleet("a", "ship", voters=["a"]) as (a, ship):
        stop(ship)
        a.cli("remove", "ship", "--reason", "dry dock")
        stop(a)
        backup = {file: file.read_bytes() for file in (a.dir / "data").iterdir()}
        start(a, ship)
        until("the ship is back", lambda: a.standing("ship") == ship.status()["state"] == "member")
        ship.write("log", "Day 2.\n")
        until("everyone holds it", lambda: ship.status()["reach"] == "everyone")
        stop(ship, a)
        for file, old in backup.items():
            if file.read_bytes() != old or not skip_equal_files:
                file.write_bytes(old)
        start(a)
        checkpoint = a.status()["checkpoint"]
        a.write("log", "Day 3.\n")
        decides = soon(lambda: a.status()["checkpoint"] > checkpoint, 30)
        confirmed = a.call(path("log"))["confirmed"]
        start(ship)
        expect(soon(lambda: "Day 2" in a.text(), 60) and not decides,
               f"it decided alone, and called {a.text()!r} confirmed: {confirmed}; now “{str(a.status()['problem'])[:90]}”")


SNAPSHOT = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>
/* A fork has only one thread. So the others wait in a signal handler, where the copy takes them up again. */
static struct thread { ucontext_t context; void *pointer; _Alignas(16) char stack[8192]; } threads[64];
static _Atomic int waiting, may_go_on;
static void wait_for_the_copy(int signal) {
    volatile int is_counted = 0;
    threads[waiting].pointer = __builtin_thread_pointer();
    getcontext(&threads[waiting].context);
    if (!is_counted++) waiting++;
    while (!may_go_on) sched_yield();
}
static int take_up(void *context) { return setcontext(context); }
static void copy_with_threads(void) {
    sigaction(SIGUSR2, &(struct sigaction){.sa_handler = wait_for_the_copy, .sa_flags = SA_RESTART}, 0);
    DIR *tasks = opendir("/proc/self/task");
    for (struct dirent *task; (task = readdir(tasks));) {
        int id = atoi(task->d_name), before = waiting;
        if (id && id != getpid() && !tgkill(getpid(), id, SIGUSR2))
            while (waiting == before) sched_yield();
    }
    closedir(tasks);
    int as_a_thread = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SETTLS;
    if (!syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0))
        for (struct thread *it = threads; it < threads + waiting; it++)
            clone(take_up, it->stack + sizeof it->stack, as_a_thread, &it->context, 0, it->pointer);
    may_go_on = 1;
}
/* Once the file $SNAPSHOT appears, makes a copy of the process, memory and all. Both stop. */
int epoll_wait(int fd, struct epoll_event *events, int most, int timeout) {
    int (*real)(int, struct epoll_event *, int, int) = dlsym(RTLD_NEXT, "epoll_wait");
    if (gettid() == getpid() && !unlink(getenv("SNAPSHOT"))) {
        copy_with_threads();
        kill(getpid(), SIGSTOP);
        timeout = 0;
    }
    return real(fd, events, most, timeout);
}
"""


def snapshot_with_memory(typed_after_the_snapshot=TRIGGER):
    """A virtual machine is reverted to a snapshot with its memory, and someone types before it hears from the fleet."""
    with fleet("a", "b", "c", "vm", voters=["a", "b", "c"]) as (a, b, c, vm):
        (vm.root / "snapshot.c").write_text(SNAPSHOT)
        sh("cc", "-shared", "-fPIC", "-o", vm.root / "snapshot.so", vm.root / "snapshot.c")
        stop(vm)
        hooked = {**os.environ, "LD_PRELOAD": str(vm.root / "snapshot.so"), "SNAPSHOT": str(vm.root / "now")}
        vm.launch(scale=10, env=hooked)
        until("it has caught up", lambda: vm.status()["confirmed"])
        vm.write("log", "Day 2.\n")
        until("everyone holds it", lambda: vm.status()["reach"] == "everyone")
        time.sleep(8)
        (vm.root / "now").touch()
        children = Path(f"/proc/{vm.process.pid}/task/{vm.process.pid}/children")
        until("the snapshot is taken", children.read_text)
        reverted = int(children.read_text())
        try:
            time.sleep(1)
            disk = {file: file.read_bytes() for file in (vm.dir / "data").iterdir()}
            tally = next(vm.dir.glob("data.tally-*"))
            vm.process.send_signal(signal.SIGCONT)
            (vm if typed_after_the_snapshot else a).write("log", "Valve OPEN\n")
            until("everyone holds it", lambda: all(it.status()["reach"] == "everyone" and "OPEN" in it.text() for it in (a, vm)))
            vm.stop(signal.SIGKILL)
            for file, old in disk.items():
                file.write_bytes(old)
            next(vm.dir.glob("data.tally-*")).rename(tally)
            for peer in (a, b, c):
                peer.process.send_signal(signal.SIGSTOP)
            os.kill(reverted, signal.SIGCONT)
            until("it saves", lambda: vm.call(path("log") + "/append", {"id": "shut", "text": "Valve SHUT\n"}))
            for peer in (a, b, c):
                peer.process.send_signal(signal.SIGCONT)
            a.write("later", "x")
            soon(lambda: vm.text("later") == "x", 45)
            status = lambda: {key: vm.status()[key] for key in ("reach", "catch_up", "losses", "reports", "problem")}
            expect(soon(lambda: a.text() == vm.text() and "SHUT" in a.text() and "OPEN" in a.text(), 45),
                   f"“Valve SHUT” was saved; a has {a.text()!r}, vm has {vm.text()!r} and says {status()}")
        finally:
            os.kill(reverted, signal.SIGKILL)


def damaged_storage_id(damage=TRIGGER):
    """On the only voter both logs are zeroed, which have the storage id. Their copies are sound. The control zeroes `key`."""
    with fleet("a", "b", voters=["a"]) as (a, b):
        stop(a)
        for file in a.dir.glob("data/*log" if damage else "key"):
            file.write_bytes(bytes(len(file.read_bytes())))
        said = doctor(a)
        start(a)
        a.edit("log", [0, 3, ""])
        until("it spreads", lambda: b.text() == " 1.\n")
        expect(soon(lambda: not a.status()["markers"], 60),
               f"cleanup has stopped with both in contact: “{str(a.status()['problem'])[:120]}”; the doctor said “{said}”")


def interrupted_init(disk_is_full=TRIGGER):
    """`init` runs out of room, and is run again when there is some."""
    with tempfile.TemporaryDirectory() as root:
        a = Peer(Path(root), "a", 10, PROGRAM)
        init = "init", "--name", "a", "--http", a.http, "--listen", "127.0.0.1:0"
        if disk_is_full:
            def limit():
                signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
                resource.setrlimit(resource.RLIMIT_FSIZE, (65536, 65536))
            a.cli(*init, check=False, preexec_fn=limit)
        a.cli(*init, check=False)
        try:
            start(a)
            expect(soon(lambda: a.status()["state"] == "member", 15), f"it says “{a.status()['problem']}”")
        finally:
            a.stop(signal.SIGKILL)


def emptied_settings(truncate=TRIGGER):
    """`config.toml` is left with no bytes, as a power cut after an editor's write leaves it. The control zeroes it."""
    with fleet("a") as (a,):
        stop(a)
        config = a.dir / "config.toml"
        config.write_bytes(b"" if truncate else bytes(len(config.read_bytes())))
        a.launch(scale=1)
        soon(lambda: a.process.poll() is not None or a.status())
        has_spare = "site-a" in (a.dir / "config.toml.spare").read_text()
        expect(a.process.poll() is None, f"it does not start, and the spare still has the settings: {has_spare}")


def others_edits_fill_the_disk(megabytes=48 if TRIGGER else 256):
    """While the only voter is away, a member replaces a text again and again, until that fills a third's volume. Then all are in contact."""
    if LIBC.unshare(0x20000) or LIBC.mount(None, b"/", None, 1 << 18 | 1 << 14, None):
        raise Refused("set-up: no mount namespace")
    with fleet("a", "small", "away", voters=["away"], scale=20) as (a, small, away):
        stop(small, away)
        small.dir.rename(first := small.root / "first")
        small.dir.mkdir()
        sh("mount", "-n", "-t", "tmpfs", "-o", f"size={megabytes}m", "none", small.dir)
        try:
            sh("cp", "-aT", first, small.dir)
            start(small)
            for number in range(120):
                a.edit("log", [0, len(a.text()), text := random.Random(number).randbytes(250_000).hex()])
                soon(lambda: small.text() == text or "full" in str(small.status()["problem"]), 10)
            until("its volume is full", lambda: not TRIGGER or "is full" in str(small.status()["problem"]), 10)
            start(away)
            expect(soon(lambda: small.text() == text and not small.status()["markers"], 90),
                   f"with everyone in contact it says “{small.status()['problem']}”")
        finally:
            small.stop(signal.SIGKILL)
            sh("umount", "-n", small.dir)


@contextmanager
def on_small_volumes(*peers, megabytes=48 if TRIGGER else 256):
    if LIBC.unshare(0x20000) or LIBC.mount(None, b"/", None, 1 << 18 | 1 << 14, None):
        raise Refused("set-up: no mount namespace")
    try:
        for peer in peers:
            peer.stop()
            peer.dir.rename(first := peer.root / f"first-{peer.name}")
            peer.dir.mkdir()
            sh("mount", "-n", "-t", "tmpfs", "-o", f"size={megabytes}m", "none", peer.dir)
            sh("cp", "-aT", first, peer.dir)
            peer.start()
        until("all are well", lambda: not any(peer.status()["problem"] for peer in peers))
        yield
    finally:
        for peer in peers:
            peer.stop(signal.SIGKILL)
            subprocess.run(["umount", "-n", peer.dir])


def replace_until_full(writer, small, times, size):
    for number in range(times):
        writer.edit("log", [0, len(writer.text()), text := random.Random(number).randbytes(size // 2).hex()])
        soon(lambda: small.text() == text or "full" in str(small.status()["problem"]), 10)
    until("its volume is full", lambda: not TRIGGER or "is full" in str(small.status()["problem"]), 30)
    return text


def large_pastes_fill_the_disk():
    """The same with pastes of 7.8 MB, of which the log and its copy could take one that there is then no room to flush."""
    with fleet("a", "small", "away", voters=["away"], scale=20) as (a, small, away), on_small_volumes(small):
        stop(away)
        a.edit("log", [0, len(a.text()), "Day 2."])
        replace_until_full(a, small, 7, 7_800_000)
        a.edit("log", [0, len(a.text()), "Day 3."])
        start(away)
        expect(soon(lambda: small.text() == "Day 3." and not small.status()["problem"], 120),
               f"with everyone in contact it says “{small.status()['problem']}”")


def two_full_voters_rest_in_turn():
    """Each voter's volume is filled while the other is off. They are then started half a rest apart."""
    with fleet("a", "x", "y", voters=["x", "y"], scale=20) as (a, x, y), on_small_volumes(x, y):
        stop(y)
        replace_until_full(a, x, 100, 500_000)
        stop(x)
        start(y)
        text = replace_until_full(a, y, 5, 500_000)
        stop(y)
        start(x)
        time.sleep(9.7)
        start(y)
        expect(soon(lambda: all(peer.text() == text and not peer.status()["problem"] for peer in (x, y)), 900),
               f"with everyone running, one says “{x.status()['problem']}”")


if __name__ == "__main__":
    main(passing_read_errors, passing_read_errors_at_a_start, one_unreadable_sector, unreadable_end_of_the_parity,
         zeroed_sector_after_the_table_shrank, power_cut_tears_the_header, power_cut_tears_the_log,
         old_first_sector_of_the_log, old_table_among_new_files, restored_in_place, snapshot_with_memory,
         damaged_storage_id, newest_log_is_emptied, chown_without_birth_times, emptied_settings, interrupted_init, others_edits_fill_the_disk,
         large_pastes_fill_the_disk, two_full_voters_rest_in_turn, doctor_after_a_power_cut, blackout_at_a_station,
         older_log_is_emptied_in_a_flush, crowd_holds_up_a_busy_peer, snapshot_of_the_drive)
