"""Real peers behind the stories' relay, with what an operator asks of them."""

import http.client
import json
import multiprocessing
import shutil
import signal
import subprocess
import tempfile
import time
import uuid
from pathlib import Path

from runner import file_path, new_id

# isort: split
from fleet import relay
from laptop import PROGRAM, Laptop, Refused, path
from peers import until


def moment():
    """A whole second, with nothing done in the second before it or after it."""
    time.sleep(1.1)
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(1.1)
    return now


class Peer(Laptop):
    def __init__(self, fleet, name, site, program):
        fleet.count += 1
        self.fleet, self.site, self.number = fleet, site, fleet.count
        super().__init__(fleet.root, name, fleet.scale, program, host=f"{fleet.net}.{self.number}")
        self.dir, self.advertised = (
            fleet.root / f"{name}-{self.number}",
            f"{fleet.net}.{100 + self.number}:{fleet.port}",
        )

    def set_up(self, *how):
        self.prepare(*how, site=self.site)

    def new_id(self):
        return new_id()

    def start(self, wait=True):
        if self.process and self.process.poll() is None:
            return
        with open(self.fleet.root / f"{self.number}.log", "a") as log:
            self.process = subprocess.Popen(
                [
                    self.program,
                    "run",
                    "--dir",
                    self.dir,
                    "--clock-scale",
                    str(self.fleet.scale),
                    "--adjustable-clock",
                    "--until-stdin-closes",
                ],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
            )
        if wait:
            until(f"{self.name} answers", lambda: self.process.poll() is not None or self.status(), 60)
            if self.process.poll() is not None:
                raise Refused(f"{self.name} did not start: {self.log()[-300:].strip()}")

    def log(self):
        return (self.fleet.root / f"{self.number}.log").read_text()

    def stop(self, how=signal.SIGTERM):
        if self.process:
            if self.process.poll() is None:
                self.process.send_signal(how)
            self.process.wait()
            self.process.stdin.close()
            self.process = None

    def call(self, where, body=None, method=None, timeout=200, token=None, raw=False):
        connection = http.client.HTTPConnection(self.http, timeout=timeout)
        try:
            data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
            connection.request(
                method or ("GET" if body is None else "POST"),
                where,
                data,
                {"Authorization": f"Bearer {token or self.token()}", "Content-Type": "application/json"},
            )
            reply = connection.getresponse()
            answer = reply.read()
        finally:
            connection.close()
        if reply.status >= 400:
            raise Refused(reply.status, answer[:400].decode(errors="replace"))
        return answer if raw else json.loads(answer) if answer[:1] in (b"{", b"[") else answer.decode()

    def metric(self, name):
        return next(
            int(line.split()[-1])
            for line in self.call("/metrics").splitlines()
            if line.startswith(f"driftline_{name} ")
        )

    def voters(self):
        return sorted(self.call("/v1/fleet")["council"]["voters"])

    def names(self):
        return [it["name"] for it in self.call("/v1/docs")]

    def replace(self, doc, old, new):
        return self.edit(doc, [self.text(doc).index(old), len(old), new])

    def versions(self, doc="log"):
        """The text of each, newest first."""
        return [self.call(f"{path(doc)}/versions/{it['id']}")["text"] for it in self.call(path(doc) + "/versions")]

    def put(self, file, data, query="", token=None):
        return self.call(file_path(file) + query, data, "PUT", token=token)

    def get(self, file):
        return self.call(file_path(file), raw=True)

    def files(self):
        return {it["path"]: it for it in self.call("/v1/files")["files"]}

    def has(self, *files):
        return all(self.files().get(it, {}).get("here") for it in files)

    def person(self, name, **rights):
        """The token of a device that has signed in."""
        code = self.call("/v1/people", {"name": name, **rights})["link"].split("code=")[1]
        return self.call("/v1/sign-in", {"code": code})["token"]

    def copy(self):
        """Of the stopped peer's folder."""
        copy = self.fleet.root / f"copy-{uuid.uuid4().hex[:8]}"
        subprocess.run(["cp", "-a", self.dir, copy], check=True)
        return copy

    def put_back(self, copy, over=False):
        if not over:
            shutil.rmtree(self.dir)
        subprocess.run(["cp", "-a", f"{copy}/.", self.dir], check=True)


class Fleet:
    def __init__(self, scale=10):
        self.scale, self.peers, self.count = scale, [], 0
        self.net, self.port = "127.0.1", 17701

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="operating-"))
        self.control, theirs = multiprocessing.Pipe()
        self.relay = multiprocessing.get_context("fork").Process(
            target=relay, args=(theirs, self.net, self.port, self.scale, 1), daemon=True
        )
        self.relay.start()
        return self

    def __exit__(self, *_):
        for peer in self.peers:
            peer.stop(signal.SIGKILL)
        self.relay.kill()
        self.relay.join()
        shutil.rmtree(self.root, ignore_errors=True)

    def tell(self, *message):
        self.control.send(message)
        return self.control.recv()

    def link(self, site, kbit, delay=0.02):
        self.tell("link", site, kbit, delay, 0)

    def laptop(self, name, site, program=PROGRAM):
        peer = Peer(self, name, site, program)
        if all(it.site != site for it in self.peers):
            self.link(site, 20_000)
        self.peers.append(peer)
        self.tell("add", peer.number, site)
        return peer

    def add(self, name, site, sponsor=None, *rights, program=PROGRAM):
        peer = self.laptop(name, site, program)
        peer.set_up(*(["join", sponsor.cli("invite", *rights)] if sponsor else ["init"]))
        peer.start()
        until(f"{name} joins", lambda: peer.status()["state"] == "member")
        return peer

    def found(self, layout, voters="", operators="", program=PROGRAM):
        """`layout` is like "ada:base bo:ship". The first is the founder."""
        peers = []
        for name, site in (it.split(":") for it in layout.split()):
            peers.append(
                self.add(
                    name,
                    site,
                    peers[0] if peers else None,
                    *["--operator"] * (name in operators.split()),
                    program=program,
                )
            )
        if voters:
            peers[0].cli("voters", *voters.split())
            until("the voters sit", lambda: peers[0].voters() == sorted(voters.split()))
        return peers

    def split(self, *sides):
        """Each side reaches only itself. Whoever is not named is one more side."""
        side = {peer: number for number, peers in enumerate(sides) for peer in peers}
        self.tell("block", {(a.number, b.number) for a in self.peers for b in self.peers if side.get(a) != side.get(b)})

    def heal(self):
        self.split()

    def is_at_rest(self, *peers):
        statuses = [it.status() for it in peers]
        return (
            all(
                it["state"] == "member"
                and it["confirmed"]
                and it["reach"] == "everyone"
                and not it["stranded"]
                and not it["catch_up"]
                for it in statuses
            )
            and len({str(it.call("/v1/holdings")["ids"]) for it in peers}) == 1
        )

    def settle(self, *peers, seconds=90):
        until("the fleet comes to rest", lambda: self.is_at_rest(*peers), seconds)

    def cleanup_passes(self, *peers):
        self.settle(*peers)
        until("cleanup passes", lambda: all(it.status()["markers"] == 0 for it in peers))
