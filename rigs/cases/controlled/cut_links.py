"""Real peers with links that can be cut, and a courier for parcels."""

import base64
import http.client
import json
import random
import signal
import subprocess
import time

from runner import file_path

# isort: split
from laptop import Laptop, Refused, path, soon, until


def noise(size, seed=0):
    return random.Random(f"{size}-{seed}").randbytes(size)


class Peer(Laptop):
    site = ""

    def raw(self, method, where, body=None, timeout=120):
        connection = http.client.HTTPConnection(self.http, timeout=timeout)
        try:
            connection.request(method, where, body, {"Authorization": f"Bearer {self.token()}"})
            reply = connection.getresponse()
            return reply.status, reply.read()
        finally:
            connection.close()

    def must(self, method, where, body=None):
        status, answer = self.raw(method, where, body)
        if status >= 400:
            raise Refused(status, answer[:300])
        return json.loads(answer)

    def put(self, name, data, query=""):
        return self.must("PUT", file_path(name) + query, data)

    def replace(self, name, data):
        return self.put(name, data, "?replaces=" + self.files()[name]["hash"])

    def files(self):
        return {it["path"]: it for it in self.call("/v1/files")["files"]}

    def state_of(self, name):
        return self.files().get(name, {}).get("state")

    def trash(self):
        return self.call("/v1/file-trash")["files"]

    def bytes_of(self, name):
        status, body = self.raw("GET", file_path(name))
        return body if status == 200 else None

    def fetch(self, name):
        return self.must("POST", file_path(name) + "/fetch", b"")

    def documents(self):
        return sorted(it["name"] for it in self.call("/v1/docs"))

    def text_or_none(self, doc):
        status, body = self.raw("GET", path(doc))
        return json.loads(body)["text"] if status == 200 else None

    def warnings(self):
        return [it["text"] if isinstance(it, dict) else it for it in self.status().get("warnings", [])]

    def pack(self, site, max_bytes=None, text=False):
        """The files, and the summary."""
        answer = self.call("/v1/parcels/pack", {"site": site, "max_bytes": max_bytes, "text": text})
        return [base64.b64decode(it["base64"]) for it in answer["files"]], answer["summary"]

    def unpack(self, files):
        return [it["summary"] for file in files for it in self.must("POST", "/v1/parcels/unpack", file)]


def carry(sender, taker, max_bytes=None):
    """One whole pack. Returns its size, and what `pack` and `unpack` have said."""
    files, packed = sender.pack(taker.site, max_bytes)
    return sum(map(len, files)), packed, taker.unpack(files)


class Fleet:
    def __init__(self, root, stack):
        self.root, self.stack, self.peers, self.scale = root, stack, [], 1
        self.split()

    def add(self, name, site, *flags, operator=False, before_start=None):
        """The first founds the fleet. `flags` go to `join`."""
        peer = Peer(self.root, name, self.scale, host=f"127.0.1.{len(self.peers) + 2}")
        peer.site = site
        self.stack.callback(peer.stop, signal.SIGKILL)
        how = ["join", self.peers[0].cli("invite", *["--operator"] * operator), *flags] if self.peers else ["init"]
        if before_start:
            before_start(peer)
        peer.prepare(*how, site=site)
        self.peers.append(peer)
        peer.start()
        until(f"{name} is a member", lambda: peer.status()["state"] == "member" and peer.status()["confirmed"], 60)
        return peer

    def seat(self, *voters):
        self.peers[0].cli("voters", *[it.name for it in voters])

    def rest(self, *peers):
        """Until all have the same checkpoint, and it is stable."""

        def is_at_rest():
            all = [it.status() for it in peers or self.peers]
            return len({it[key] for it in all for key in ("checkpoint", "stable")}) == 1

        time.sleep(0.5)
        soon(is_at_rest, 15)

    def split(self, *sides):
        """Each side reaches only itself. Whoever is not named is one more side. With no sides, all are linked."""
        side = {peer: number for number, peers in enumerate(sides) for peer in peers}
        self.block((a, b) for a in self.peers for b in self.peers if side.get(a) != side.get(b))

    def block(self, pairs):
        """A peer's TCP calls do not come from its own address, so only UDP is left to them."""
        rules = "".join(
            f"ip saddr {a.host} ip daddr {b.host} drop; ip saddr {b.host} ip daddr {a.host} drop;" for a, b in pairs
        )
        chain = f"chain c {{ type filter hook input priority 0; tcp dport 17701 drop; {rules} }}"
        subprocess.run(
            ["nft", "-f", "-"], input=f"flush ruleset\ntable inet links {{\n{chain}\n}}\n", text=True, check=True
        )
