"""The limits of a peer's memory, disk and thread, at true speed."""

import base64
import contextlib
import datetime
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from runner import TRIGGER, case, main, new_id, say

# isort: split
from laptop import UNANSWERED, Laptop, Refused, WebSocket, path, soon, until
from peers import expect

MIB = 1 << 20
os.environ.pop("RUST_BACKTRACE", None)  # Printing one needs memory.


def prose(size, seed=0):
    """Lines of a field log."""
    rng, words = (
        random.Random(seed),
        [
            "ice",
            "core",
            "wind",
            "drill",
            "snow",
            "depth",
            "valve",
            "pump",
            "fuel",
            "crew",
            "radio",
            "sample",
            "north",
            "ridge",
        ],
    )
    lines = [f"{' '.join(rng.choices(words, k=7))} " for _ in range(500)]
    return "".join(f"{rng.choice(lines)}{rng.getrandbits(40)}\n" for _ in range(size // 45 + 1))[: size - 1] + "\n"


class Peer(Laptop):
    keeps_connections = True

    def launch_capped(self, mib):
        self.launch(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (mib * MIB, mib * MIB)))

    def cap(self, mib):
        resource.prlimit(self.pid, resource.RLIMIT_DATA, (mib * MIB, mib * MIB))

    def ask(self, where, body=None, method=None, timeout=120):
        """The status and the answer. The status is 0 if there was none."""
        try:
            status, answer = self.request(where, body, method, timeout)
            return status, json.loads(answer or "null")
        except UNANSWERED as fault:
            return 0, repr(fault)

    def append(self, doc, text):
        return self.call(path(doc) + "/append", {"id": new_id(), "text": text})

    def docs(self):
        return {it["name"]: it for it in self.call("/v1/docs")}

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def mib(self, field="VmRSS"):
        with contextlib.suppress(OSError):
            for line in Path(f"/proc/{self.pid}/status").read_text().splitlines():
                if line.startswith(field):
                    return int(line.split()[1]) >> 10
        return 0

    def peak(self):
        return self.mib("VmHWM")

    def log(self):
        return (self.root / f"{self.name}.log").read_text(errors="replace")

    def last_words(self):
        return next(
            (it for it in reversed(self.log().splitlines()) if "memory allocation" in it or "panicked" in it), ""
        )


class Probe(threading.Thread):
    """Saves a key to a small document five times a second, and notes the longest wait."""

    def __init__(self, peer):
        super().__init__(daemon=True)
        self.peer, self.slowest, self.since, self.done, self.doc = (
            peer,
            0.0,
            None,
            threading.Event(),
            f"probe-{peer.name}",
        )
        peer.write(self.doc, "probe\n")
        self.start()

    def run(self):
        for _ in range(10_000):
            if self.done.wait(0.2):
                return
            self.since = began = time.time()
            self.peer.ask(path(self.doc) + "/append", {"id": new_id(), "text": "x\n"}, timeout=600)
            self.slowest, self.since = max(self.slowest, time.time() - began), None

    def take(self):
        since = self.since
        slowest, self.slowest = max(self.slowest, time.time() - since if since else 0), 0.0
        return round(slowest, 1)


def in_background(work):
    def quietly():
        with contextlib.suppress(Exception):
            work()

    thread = threading.Thread(target=quietly, daemon=True)
    thread.start()
    return thread


class Fleet:
    def __init__(self, root):
        self.root, self.peers, self.mounts = Path(root), [], []

    def add(self, name, site="", start=True, root=None, **settings):
        peer = Peer(root or self.root, name, 1, host=f"127.0.9.{len(self.peers) + 1}")
        peer.prepare(
            *(["join", self.peers[0].cli("invite").split()[-1]] if self.peers else ["init"]), site=site or name
        )
        peer.configure(**settings)
        self.peers.append(peer)
        if start:
            peer.start()
            until(f"{name} is a member", lambda: peer.status()["state"] == "member" and peer.status()["confirmed"], 120)
        return peer

    def found(self, layout, **settings):
        """Such as "ada:A bo:A cy". A peer with no site has one of its own."""
        return [self.add(*it.split(":"), **settings) for it in layout.split()]

    def narrow(self, peer, kbit):
        """Drops the datagrams to this peer beyond a rate, as a satellite link does in bad weather."""
        rule = f"ip daddr {peer.host} udp dport 17701 limit rate over {kbit // 8} kbytes/second burst 16 kbytes drop"
        rules = f"table inet strain {{ chain input {{ type filter hook input priority 0;\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def close(self):
        subprocess.run(["nft", "flush", "ruleset"], check=False)
        for peer in self.peers:
            if peer.is_running():
                peer.stop(signal.SIGKILL)
        for mount in self.mounts:
            subprocess.run(["umount", mount], check=False)


@contextlib.contextmanager
def new_fleet():
    with tempfile.TemporaryDirectory(prefix="strain-", ignore_cleanup_errors=True) as root:
        fleet = Fleet(root)
        try:
            yield fleet
        finally:
            fleet.close()


def heap(peer):
    return peer.call("/v1/memory")["heap_bytes"] // MIB


def dies_at_each_start(peer, mib, starts=3):
    """The seconds that each start lasted under the cap, or None if one lives."""
    lasted = []
    for _ in range(starts):
        began = time.time()
        peer.launch_capped(mib)
        if not soon(lambda: not peer.is_running(), 15):
            return None
        lasted.append(round(time.time() - began, 1))
    return lasted


@case
def cleanup_drops_the_history_of_a_wipe(fleet):
    """60 documents are wiped, and the operator undoes that. They have 4 MB each, or 100 kB in the control."""
    peers, size = fleet.found("ada bo"), 4_000_000 if TRIGGER else 100_000
    body = prose(size)
    texts = {f"log-{n}": f"{n}\n{body}" for n in range(60)}
    for name, text in texts.items():
        peers[0].write(name, text)
    until("all have come", lambda: sum(it["live_bytes"] > size for it in peers[1].docs().values()) == len(texts), 60, 1)
    time.sleep(4)
    before = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(2)
    for name, text in texts.items():
        peers[0].edit(name, (0, len(text), ""))
    until("the wipe has come", lambda: not any(it["live_bytes"] for it in peers[1].docs().values()), 30, 1)
    until("cleanup ends", lambda: all(it.status()["markers"] == 0 for it in peers), 100, 1)
    time.sleep(10)
    lost = []
    for peer in peers:
        plan = peer.call("/v1/restore", {"before": before})
        failed = set(texts) - {it["name"] for it in plan["docs"] if it["outcome"] == "restored"}
        versions = {name: peer.call(path(name) + "/versions") for name in failed}
        lost.append(
            {
                name
                for name in failed
                if not any(peer.call(f"{path(name)}/versions/{it['id']}")["text"] for it in versions[name])
            }
        )
        say(
            peer.name,
            len(failed),
            len(lost[-1]),
            "history:",
            sum(it.stat().st_size for it in (peer.dir / "history").iterdir()) // MIB,
            "MiB",
        )
    warns = any("history" in it.log() or it.status()["warnings"] for it in peers)
    expect(
        not any(lost),
        f"of 60 wiped documents, {len(lost[0])} have no earlier text on ada, {len(lost[1])} on bo, "
        f"and {len(lost[0] & lost[1])} on any peer; {'something' if warns else 'nothing'} warns",
    )


@case
def history_of_a_small_document_kills_each_start(fleet):
    """A table of 200 kB is written anew twice a second. Two peers that only follow have 256 MiB. In the control,
    history has 16 MiB."""
    ada, *others = fleet.found("ada bo cy", history_mib=1024 if TRIGGER else 16)
    texts = [prose(200_000, seed) for seed in range(20)]
    ada.write("table", texts[0])
    for peer in others:
        peer.cap(256)

    def intake(peer):
        return (peer.dir / "history/intake").stat().st_size // MIB

    began, peak = time.time(), 0
    for n in range(400):
        ada.edit("table", (0, 200_000, ""), (0, 0, texts[n % 20]))
        time.sleep(0.45)
        peak = max(peak, *(it.peak() for it in others))
        if time.time() - began > 140 or any(not it.is_running() or intake(it) >= 90 for it in others):
            break
    peer = max(others, key=lambda it: (not it.is_running(), intake(it)))
    died = not peer.is_running()
    say(f"{n} rewrites; intakes {[intake(it) for it in others]} MiB; peak {peak} MiB; died {died}")
    if not died:
        peer.stop()
    lasted = dies_at_each_start(peer, 256)
    if lasted:
        words = peer.last_words()
        (peer.dir / "history").rename(peer.root / "history-aside")
        lives = not dies_at_each_start(peer, 256, 1)
        expect(
            False,
            f"after {n} rewrites of 200 kB, a follower {'died' if died else 'was stopped'}, and its next starts "
            f"died in {lasted} s "
            f"({words}); without its history it {'lives' if lives else 'dies too'}",
        )
    expect(not died, f"after {n} rewrites of 200 kB, a follower died ({peer.last_words()})")


@case
def large_document_kills_each_start(fleet):
    """A colleague writes a log of 48 MiB, or 12 in the control. A peer that never opens it has 256 MiB."""
    ada, bo = fleet.found("ada bo")
    bo.cap(256)
    ada.write("log", "log\n")
    body, size = prose(MIB), 48 if TRIGGER else 12
    for _ in range(size):
        ada.append("log", body)
        time.sleep(0.2)
    if soon(lambda: not bo.is_running(), 70, 0.5):
        expect(
            False,
            f"a log of {size} MiB killed a peer that never opened it ({bo.last_words()}); "
            f"its next starts died in {dies_at_each_start(bo, 256)} s",
        )
    expect(bo.docs()["log"]["live_bytes"] == size * MIB + 4, "the log did not come")


@case
def import_fills_the_memory(fleet):
    """2,000 files of 100 kB are imported on a peer that has 256 MiB. In the control that peer receives them from
    another."""
    ada, bo = fleet.found("ada bo")
    source, body = fleet.root / "source", prose(100_000)
    source.mkdir()
    for n in range(2000):
        (source / f"{n}.md").write_text(f"{n}\n{body}")
    bo.cap(256)
    (bo if TRIGGER else ada).command("import", source, timeout=120)
    soon(lambda: not bo.is_running() or sum(it["live_bytes"] > 100_000 for it in bo.docs().values()) == 2000, 40, 1)
    expect(bo.is_running(), f"the peer died after {len(ada.docs())} of 2,000 files ({bo.last_words()[-80:]})")
    say(f"peak {bo.peak()} MiB, heap {heap(bo)} MiB")


def pour(peer, docs, first, count, run):
    """Appends a line to each document in turn, 200 at a time, and waits for their answers."""
    socket = WebSocket(peer, timeout=170)
    for start in range(first, first + count, 200):
        lines = (
            {"doc": docs[n % len(docs)], "id": f"n{n}", "text": f"{n} -21.{n * 7919 % 97}\n"}
            for n in range(start, start + 200)
        )
        socket.send(*({"type": "append", **line, **({"run": run} if run else {})} for line in lines))
        for _ in range(200):
            if (answer := socket.next("saved", "error"))["type"] != "saved":
                raise Refused(answer)


@case
def narrowed_link_stops_a_healthy_peer(fleet):
    """Lines are appended to four logs, and the link to the other peer falls to 320 kbit/s. They are bare edits. In the
    control they name a run."""
    ada, bo = fleet.found("ada bo", up_kbit=10_000, down_kbit=10_000)
    docs = [f"log-{n}" for n in range(4)]
    for doc in docs:
        ada.write(doc, "log\n")
    run = None if TRIGGER else ada.status()["run"]
    pour(ada, docs, 0, 240_000, run)
    probe, slowest = Probe(ada), 0.0
    fleet.narrow(bo, kbit=320)
    writer = in_background(lambda: pour(ada, docs, 240_000, 60_000, run))
    for _ in range(80):
        time.sleep(1)
        slowest = max(slowest, probe.take())
        if slowest >= 30 or not writer.is_alive():
            break
    expect(
        slowest < 5, f"a save to another document on the sending peer waited {slowest} s{' and more' * (slowest >= 30)}"
    )


@case
def one_paste_spends_the_disks_reserve(_):
    """A peer with 18 or 22 MiB free, or 60 in the control, is given a paste of 8 MiB. It must refuse that, or pass it
    on."""
    paste = base64.b64encode(random.Random(1).randbytes(6 * MIB - 100)).decode()
    for free in (22, 18) * 4 if TRIGGER else (60,) * 3:
        with new_fleet() as fleet:
            disk = fleet.root / "disk"
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", disk], check=True)
            fleet.mounts.append(disk)
            ada, bo = fleet.add("ada"), fleet.add("bo", root=disk)
            bo.write("dump", "dump\n")
            time.sleep(2)
            with open(disk / "ballast", "wb") as ballast:
                os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - free * MIB)
            status, _ = bo.ask(path("dump") + "/append", {"id": "paste", "text": paste})
            if status == 200 and not soon(lambda ada=ada: ada.docs()["dump"]["live_bytes"] > len(paste), 60, 0.5):
                undo, _ = bo.ask(path("dump") + "/edits", {"id": "undo", "patches": [[5, len(paste), ""]]})
                expect(
                    False,
                    f"with {free} MiB free the paste was saved, and had not left after 60 s; "
                    f"{bo.status()['in_contact'] - 1} others are in contact; deleting it gets {undo}",
                )


if __name__ == "__main__":
    main(lambda _, stack: stack.enter_context(new_fleet()))
