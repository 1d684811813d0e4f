#!/usr/bin/env python3
"""Bugs in links, feeds and the transport. Run from the project's root, after a release build: wire.py [CASE…]

All traffic stays on loopback. The cases with a stranger need the Python package `cryptography`. A case's first argument is its
trigger, and its last comment gives a value at which it holds.
"""
import collections
import hashlib
import hmac
import os
import random
import re
import select
import signal
import socket
import tempfile
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from peers import *


def noise(size, seed=1):
    """Text that compresses to no less than half of its size."""
    return random.Random(seed).randbytes(size // 2).hex()


def udp_address(peer):
    host, port = json.loads((peer.dir / "running.json").read_text())["listen"].rsplit(":", 1)
    return host, int(port)


def dials_at(peer, other, address):
    """From its next start."""
    config = (peer.dir / "config.toml").read_text()
    config += "" if re.search(r"(?m)^\[addresses\]", config) else "\n[addresses]\n"
    (peer.dir / "config.toml").write_text(f'{config}{other.name} = "{address}"\n')


def holds(peer, doc, text):
    return soon(lambda: text in peer.text(doc), 0.05)


class Relay(threading.Thread):
    """A link in front of one peer, for one caller. It has a rate each way in real kbit/s, and a queue. A rate of 0 drops all."""

    def __init__(self, target):
        super().__init__(daemon=True)
        self.target, self.caller, self.is_open, self.kbit = target, None, True, 1_000_000
        self.near, self.far = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        self.listener = socket.socket()
        self.listener.bind(("127.0.0.1", 0))
        self.near.bind(self.listener.getsockname())
        self.far.bind(("127.0.0.1", 0))
        self.queue_seconds, self.carried, self.held_until, self.is_one_way = 2, 0, 0, False
        self.start()

    def pass_tcp(self, ending):
        """At the same port, with no limits."""
        ending.enter_context(self.listener).listen()

        def pump(source, sink):
            with suppress(OSError), sink:
                while data := source.recv(1 << 16):
                    sink.sendall(data)

        def accept():
            with suppress(OSError):
                while self.is_open:
                    ends = [self.listener.accept()[0], socket.create_connection(self.target)]
                    for way in (ends, ends[::-1]):
                        threading.Thread(target=pump, args=way, daemon=True).start()
        threading.Thread(target=accept, daemon=True).start()

    def run(self):
        queues, free_at = {self.near: collections.deque(), self.far: collections.deque()}, {self.near: 0, self.far: 0}
        while self.is_open:
            due = min([time.monotonic() + 0.1] + [queue[0][0] for queue in queues.values() if queue])
            for source in select.select(list(queues), [], [], max(0, due - time.monotonic()))[0]:
                (packet, sender), now, kbit = source.recvfrom(2048), time.monotonic(), self.kbit
                self.caller = sender if source is self.near else self.caller
                now = max(now, self.held_until)
                if kbit and free_at[source] - now < self.queue_seconds and not (self.is_one_way and source is self.near):
                    free_at[source] = max(free_at[source], now) + (len(packet) + 28) / (125 * kbit)
                    queues[source].append((free_at[source], packet))
            for source, queue in queues.items():
                while queue and queue[0][0] <= time.monotonic():
                    packet = queue.popleft()[1]
                    self.carried += len(packet)
                    self.far.sendto(packet, self.target) if source is self.near else self.near.sendto(packet, self.caller)


class World:
    def __init__(self, ending, scale):
        self.ending, self.scale = ending, scale
        self.root = Path(ending.enter_context(tempfile.TemporaryDirectory()))

    def peer(self, name, *how, kbit, site=None):
        peer = Peer(self.root, name, self.scale, PROGRAM)
        self.ending.callback(peer.stop, signal.SIGKILL)
        peer.set_up(*how, kbit=kbit, site=site)
        return peer

    def shore(self, kbit=100_000):
        """The founder and only voter, holding the document `log`."""
        shore = self.peer("shore", "init", kbit=kbit)
        shore.cli("voters", "shore")
        shore.write("log", "Day 1.\n")
        return shore

    def ship(self, shore, name="ship", kbit=100_000, site=None):
        """Nobody can dial it."""
        ship = self.peer(name, "join", shore.cli("invite"), "--advertise", "none", kbit=kbit, site=site)
        until(f"{name} joins", lambda: ship.status()["state"] == "member" and "Day 1." in ship.text())
        return ship

    def relay(self, ship, shore):
        """Restarts the ship behind a relay, which is then its only way to that peer."""
        relay = Relay(udp_address(shore))
        self.ending.callback(setattr, relay, "is_open", False)
        ship.stop()
        dials_at(ship, shore, f"127.0.0.1:{relay.near.getsockname()[1]}")
        ship.start()
        until("the ship is back", lambda: ship.status()["in_contact"] >= 2 and ship.status()["confirmed"])
        return relay


@contextmanager
def world(scale=10):
    with ExitStack() as ending:
        yield World(ending, scale)


def all_hold(*peers):
    until("everyone holds all", lambda: all(it.status()["reach"] == "everyone" for it in peers))


class Stranger:
    """A QUIC client with a key that it has just made. It needs no ticket, and not even the peer's key."""

    def __init__(self, address):
        from cryptography.hazmat.primitives.asymmetric import ed25519, x25519
        from cryptography.hazmat.primitives.ciphers import Cipher, aead, algorithms, modes
        self.seal = aead.AESGCM
        self.mask = lambda key, sample: Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(sample)
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.connect(address)
        self.socket.settimeout(20)
        self.sent_bytes = self.received_bytes = self.number = 0
        self.ours, self.theirs, self.newest = os.urandom(4), os.urandom(8), -1
        key, share = ed25519.Ed25519PrivateKey.generate(), x25519.X25519PrivateKey.generate()
        sized, extract = self.sized, lambda salt, secret: hmac.digest(salt, secret, "sha256")
        message, digest = lambda kind, body: bytes([kind]) + sized(3, body), lambda data: hashlib.sha256(data).digest()
        wire_format = "driftline/" + re.search(r" WIRE_FORMAT: u8 = (.*);", Path("crates/node/src/transport/versions.rs").read_text())[1]
        extensions = {43: b"\2\3\4", 10: b"\0\2\0\x1d", 13: b"\0\2\x08\7", 19: b"\1\2", 20: b"\1\2",
                      51: sized(2, b"\0\x1d" + sized(2, share.public_key().public_bytes_raw())),
                      16: sized(2, sized(1, wire_format.encode())), 57: b"\x0f\4" + self.ours + b"\x20\2\x48\0"}
        extensions = b"".join(kind.to_bytes(2, "big") + sized(2, body) for kind, body in extensions.items())
        said = message(1, b"\3\3" + os.urandom(32) + b"\0\0\2\x13\1\1\0" + sized(2, extensions))
        initial = extract(bytes.fromhex("38762cf7f55934b34d179ae6a4c80cadccbb7f0a"), self.theirs)
        self.send_long(0, self.keys(initial, "client in"), self.crypto(said).ljust(1180, b"\0"))
        self.pending = b""
        hello = self.read_crypto(0, self.keys(initial, "server in"), 2)
        at = hello.index(b"\0\x33\0\x24\0\x1d\0\x20") + 8
        shared, said = share.exchange(x25519.X25519PublicKey.from_public_bytes(hello[at:at + 32])), said + hello
        secret = extract(self.expand(extract(bytes(32), bytes(32)), "derived", digest(b"")), shared)
        ours, theirs = (self.keys(secret, f"{end} hs traffic", digest(said)) for end in "cs")
        said += self.read_crypto(2, theirs, 20)
        secret = extract(self.expand(secret, "derived", digest(b"")), bytes(32))
        self.writes, self.reads = (self.keys(secret, f"{end} ap traffic", digest(said)) for end in "cs")
        public = bytes.fromhex("302a300506032b6570032100") + key.public_key().public_bytes_raw()
        reply = message(11, b"\0" + sized(3, sized(3, public) + b"\0\0"))
        signature = key.sign(b" " * 64 + b"TLS 1.3, client CertificateVerify\0" + digest(said + reply))
        reply += message(15, b"\x08\7" + sized(2, signature))
        reply += message(20, extract(self.expand(ours[3], "finished"), digest(said + reply)))
        self.send_long(2, ours, self.crypto(reply))

    @staticmethod
    def sized(width, body):
        return len(body).to_bytes(width, "big") + body

    @staticmethod
    def take(data):
        width = 1 << (data[0] >> 6)
        return int.from_bytes(data[:width], "big") & ((1 << 8 * width - 2) - 1), data[width:]

    def expand(self, secret, label, context=b"", length=32):
        info = length.to_bytes(2, "big") + self.sized(1, b"tls13 " + label.encode()) + self.sized(1, context)
        return hmac.digest(secret, info + b"\1", "sha256")[:length]

    def keys(self, secret, label, context=b""):
        secret = self.expand(secret, label, context)
        return [self.expand(secret, f"quic {it}", b"", size) for it, size in (("key", 16), ("iv", 12), ("hp", 16))] + [secret]

    def crypto(self, data):
        return b"\6\0" + (0x4000 | len(data)).to_bytes(2, "big") + data

    def nonce(self, keys, number):
        return (int.from_bytes(keys[1], "big") ^ number).to_bytes(12, "big")

    def protect(self, header, keys, frames):
        self.number += 1
        header = bytearray(header + self.number.to_bytes(4, "big"))
        body = self.seal(keys[0]).encrypt(self.nonce(keys, self.number), frames, bytes(header))
        mask = self.mask(keys[2], body[:16])
        header[0] ^= mask[0] & (0x0f if header[0] & 0x80 else 0x1f)
        header[-4:] = bytes(a ^ b for a, b in zip(header[-4:], mask[1:]))
        self.sent_bytes += self.socket.send(header + body)

    def send_long(self, kind, keys, frames):
        header = bytes([0xc3 | kind << 4, 0, 0, 0, 1]) + self.sized(1, self.theirs) + self.sized(1, self.ours)
        self.protect(header + b"\0" * (kind == 0) + (0x4000 | len(frames) + 20).to_bytes(2, "big"), keys, frames)

    def unmask(self, packet, at, keys):
        """The plain header, and the low bits of the packet's number with their count."""
        mask, header = self.mask(keys[2], packet[at + 4:at + 20]), bytearray(packet[:at])
        header[0] ^= mask[0] & (0x0f if header[0] & 0x80 else 0x1f)
        number = bytes(a ^ b for a, b in zip(packet[at:at + 1 + (header[0] & 3)], mask[1:]))
        return bytes(header) + number, int.from_bytes(number, "big"), 8 * len(number)

    def read_crypto(self, kind, keys, last_message):
        stream = b""
        while True:
            data = self.pending or self.socket.recv(2048)
            self.received_bytes += 0 if self.pending else len(data)
            self.pending = b""
            if not data[0] & 0x80:
                continue
            self.theirs, rest = data[11:11 + data[10]], data[11 + data[10]:]
            length, rest = self.take(rest[1:] if data[0] >> 4 & 3 == 0 else rest)
            at, self.pending = len(data) - len(rest), rest[length:]
            if data[0] >> 4 & 3 != kind:
                continue
            header, number, _ = self.unmask(data, at, keys)
            frames = self.seal(keys[0]).decrypt(self.nonce(keys, number), data[len(header):at + length], header)
            while frames := frames.lstrip(b"\0\1"):
                frame, frames = frames[0], frames[1:]
                for _ in range({2: 4, 3: 7, 6: 2}[frame]):
                    size, frames = self.take(frames)
                if frame == 6:
                    stream, frames = stream + frames[:size], frames[size:]
            at = 0
            while at + 4 <= len(stream) and (end := at + 4 + int.from_bytes(stream[at + 1:at + 4], "big")) <= len(stream):
                if stream[at] == last_message:
                    return stream
                at = end

    def send(self, *packets, acknowledges=True):
        """Some of the protocol's packets, in one of QUIC's."""
        frames = b"".join(b"\x31" + bytes([len(packet)]) + packet for packet in packets)
        if acknowledges and self.newest >= 0:
            newest = (0x8000_0000 | self.newest).to_bytes(4, "big")
            frames = b"\2" + newest + b"\0\0\0" + frames
        self.protect(b"\x43" + self.theirs, self.writes, frames.ljust(4, b"\0"))

    def find(self, pattern):
        """Reads until a packet has this in it."""
        while True:
            data = self.socket.recv(2048)
            if not data[0] & 0x80:
                header, number, _ = self.unmask(data, 5, self.reads)
                frames = self.seal(self.reads[0]).decrypt(self.nonce(self.reads, number), data[len(header):], header)
                if found := re.search(pattern, frames, re.DOTALL):
                    return found

    def drain(self, seconds):
        """Reads until it has been quiet for so long. Returns how many datagrams came."""
        count = 0
        while count < 5000 and select.select([self.socket], [], [], seconds)[0]:
            data, count = self.socket.recv(2048), count + 1
            self.received_bytes += len(data)
            if not data[0] & 0x80 and len(data) >= 25:
                _, low, bits = self.unmask(data, 5, self.reads)
                ahead = (low - self.newest) % (1 << bits)
                self.newest += ahead if ahead < 1 << bits - 1 else 0
        return count


def wire_version():
    return int(re.search(r"const VERSION: u8 = (\d+)", Path("crates/protocol/src/network/wire.rs").read_text())[1]) << 4


def stranger_fills_the_memory(acknowledges=False):
    """One stranger names a session that does not exist, again and again, and never acknowledges QUIC's packets."""
    with world(scale=1) as net:
        shore = net.shore()
        heap = lambda: shore.call("/v1/memory")["heap_bytes"]
        before, stranger, ends = heap(), Stranger(udp_address(shore)), time.time() + 100
        unknown_session = bytes([wire_version() | 2, 1, 2, 3, 4, 0, 0])
        for turn in range(8000):
            stranger.send(*[unknown_session] * 120, acknowledges=acknowledges)
            stranger.drain(0.002)
            if time.time() > ends:
                break
        time.sleep(2)
        grown = (heap() - before) >> 20
        expect(grown < 32, f"a stranger sent {stranger.sent_bytes >> 20} MiB, was sent {stranger.received_bytes >> 20} MiB, "
                           f"and the peer's heap grew by {grown} MiB")  # acknowledges=True


def join_as_a_guest(address, leaves_gaps=False):
    """A handshake and one join, and then it is gone. Returns the bytes that it sent."""
    stranger, version = Stranger(address), wire_version()
    stranger.drain(0.1)
    # The variant, a nonce, a start, a site, no cap, a round trip of 1 µs, and three times "no".
    stranger.send(bytes([version, 2, 1, 1, 0, 0]) + b"nowhere." + bytes([0, 1, 0, 0, 0]))
    number = b"[\x80-\xff]*[\0-\x7f]"
    welcome = stranger.find(b"\x31." + re.escape(bytes([version, 3, 1])) + number + b"\0\0(" + number + b")")
    if leaves_gaps:
        # Single bytes, far apart, on both channels. Every probe then lists them all.
        session = sum((byte & 127) << 7 * at for at, byte in enumerate(welcome[1])).to_bytes(4, "little")
        varint = lambda n: bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
        for kind, first, after in ((4, 0, b""), (12, 48, b"\0")):
            stranger.send(*(bytes([version | kind]) + session + bytes(8) + varint(first + n) + varint(1300 * n) + after + b"x"
                            for n in range(1, 49)))
    time.sleep(0.1)
    stranger.socket.close()
    return stranger.sent_bytes


def strangers_that_have_left_stop_the_edits(strangers=32):
    """A station that is set to 352 kbit/s. Each stranger sends five packets, and leaves. An edit takes a second, and is given
    two minutes."""
    with world(scale=1) as net:
        station = net.shore(kbit=352)
        ship = net.ship(station)
        theirs = sum(join_as_a_guest(udp_address(station), leaves_gaps=True) for _ in range(strangers))
        time.sleep(10)
        sent = lambda: station.call("/v1/fleet")["traffic"]["sent_bytes"]
        before = sent()
        station.write("log", "Man overboard.\n")
        expect(soon(lambda: "Man overboard." in ship.text(), 120),
               f"strangers sent {theirs // 1000} kB in all and left. In two minutes the station has sent {(sent() - before) // 1000} kB, but not "
               f"its edit. The ship says fresh={ship.call(path('log'))['fresh']}, waits={ship.status()['waits']}")  # strangers=0


def strangers_that_have_left_are_sent_megabytes(strangers=32):
    """On an ordinary link. It may be sent ten times what it sent, which is more than the documents allow."""
    with world() as net:
        station = net.shore(kbit=0)
        sent = lambda: station.call("/v1/fleet")["traffic"]["sent_bytes"]
        theirs = sum(join_as_a_guest(udp_address(station)) for _ in range(strangers))
        before = sent()
        time.sleep(60)
        ours = sent() - before
        expect(ours <= 10 * theirs, f"strangers sent {theirs // 1000} kB and left, and in the next ten minutes were sent "
                                    f"{ours // 1000} kB, headers aside")  # strangers=0


def in_contacts(count, seconds, peer, has_arrived, restarts, between=lambda: None):
    """So many contacts of so many real seconds, with a clean restart of one peer between them. Stops once it has arrived."""
    for _ in range(count):
        if soon(has_arrived, seconds):
            return True
        between()
        if restarts:
            peer.stop()
            peer.start()
    return False


def paste_never_leaves_a_laptop_that_is_shut_down(restarts=True):
    """On 22 kbit/s a paste of 1 MB takes under four minutes. The ship has ten contacts of 100 s, and is shut down between them."""
    with world() as net:
        shore = net.shore()
        ship = net.ship(shore, kbit=22)
        ship.write("report", "Report.\n")
        ship.write("weather", "Calm.\n")
        all_hold(ship)
        shore.stop()
        ship.write("report", noise(1_000_000))
        ship.write("weather", "Wind 60 kn.\n")
        ship.stop()
        start(shore, ship)
        arrived = in_contacts(10, 10, ship, lambda: len(shore.text("report")) > 1_000_000, restarts)
        note = holds(shore, "weather", "Wind 60")
        expect(arrived and note, f"after ten contacts and {shore.call('/v1/fleet')['traffic']['received_bytes'] // 1000} kB, the shore has the paste: "
                                 f"{arrived}, and one line that was saved after it in another document: {note}")  # restarts=False


def grow(shore, doc, size, seed=1):
    """In many edits, so that it travels as a base once a checkpoint has it."""
    text = noise(size, seed)
    for at in range(0, size, 20_000):
        shore.write(doc, text[at:at + 20_000])
    return text


def as_a_base(shore):
    """Waits until the shore has folded its journals into bases, which it does soon after a checkpoint."""
    checkpointed(shore)
    time.sleep(8)


def base_under_128_kib_never_arrives(restarts=True):
    """On 3 kbit/s, a manual of 200 kB takes seven minutes. The ship has eight contacts of four, and is shut down between them."""
    with world(scale=20) as net:
        shore = net.shore()
        ship = net.ship(shore, kbit=3)
        ship.stop()
        text = grow(shore, "manual", 200_000)
        shore.write("weather", "Wind 60 kn.\n")
        as_a_base(shore)
        ship.start()
        arrived = in_contacts(8, 12, ship, lambda: ship.text("manual") == text and ship.text("weather"), restarts)
        expect(arrived, f"after eight contacts the ship has the manual: {holds(ship, 'manual', text)}, and one line in another "
                        f"document: {holds(ship, 'weather', 'Wind 60')}")  # restarts=False


def base_never_arrives_over_a_backup_link(told_kbit=20_000):
    """The link carries 88 kbit/s, so a manual of 4 MB takes four minutes. The ship has ten contacts of 100 s, and is shut down
    between them. It is set up for its main link."""
    with world() as net:
        shore = net.shore()
        ship = net.ship(shore, kbit=told_kbit)
        relay = net.relay(ship, shore)
        ship.stop()
        text = grow(shore, "manual", 4_000_000)
        as_a_base(shore)
        relay.kbit, relay.queue_seconds, relay.carried = 88 * net.scale, 2 / net.scale, 0
        ship.start()
        arrived = in_contacts(10, 10, ship, lambda: ship.text("manual") == text, True)
        expect(arrived, f"after ten contacts and {relay.carried // 1000} kB, a base of about 2,100 kB has not arrived")  # told_kbit=88


def base_never_arrives_from_a_sender_that_restarts(is_edited=True):
    """The same manual and link, with the rate set rightly. The shore is restarted every 100 s, and a line is added each time."""
    with world() as net:
        shore = net.shore()
        ship = net.ship(shore, kbit=88)
        ship.stop()
        text = grow(shore, "manual", 4_000_000)
        as_a_base(shore)
        ship.start()
        arrived = False
        for _ in range(10):
            if is_edited:
                shore.write("manual", "Checked.\n")
            if arrived := soon(lambda: text in ship.text("manual"), 10):
                break
            shore.stop()
            shore.start()
        received = ship.call("/v1/fleet")["traffic"]["received_bytes"] // 1000
        expect(arrived, f"after ten contacts and {received} kB, a base of about 2,100 kB has not arrived")  # is_edited=False


def four_abandoned_parts_stop_all_resuming(abandoned=4):
    """The same again, but the shore is restarted only four times, and then stays up. The ship has ten more contacts of 100 s."""
    with world() as net:
        shore = net.shore()
        ship = net.ship(shore, kbit=88)
        ship.stop()
        text = grow(shore, "manual", 4_000_000)
        as_a_base(shore)
        for _ in range(abandoned):
            ship.start()
            time.sleep(1)
            shore.write("manual", "Checked.\n")
            checkpointed(shore)
            stop(ship, shore)
            shore.start()
        ship.start()
        arrived = in_contacts(10, 10, ship, lambda: text in ship.text("manual"), True)
        expect(arrived, "after ten contacts with a shore that stays up, a base that needs three has not arrived")  # abandoned=3


def ship_that_the_policy_removes_never_catches_up(remove_after=180):
    """The same manual and link. Nobody restarts. The link is up for 100 s in every 400, and the policy's seven days are 180 s.
    The manual gets a line between contacts."""
    with world(scale=20) as net:
        shore = net.shore()
        others = [net.ship(shore, name) for name in ("base1", "base2", "base3")]
        ship = net.ship(shore, kbit=88)
        relay = net.relay(ship, shore)
        shore.write("manual", "Manual.\n")
        all_hold(shore)
        relay.kbit = 0
        text = grow(shore, "manual", 4_000_000)
        shore.call("/v1/fleet/policy", {"remove_after_seconds": remove_after, "warn_after_seconds": 60}, "PUT")
        ship.write("manual", "Valve 3 leaks.\n")
        relay.carried, arrived = 0, False
        for _ in range(8):
            shore.write("manual", "Checked.\n")
            time.sleep(15)
            relay.kbit = 1_000_000
            if arrived := soon(lambda: text in ship.text("manual") and "Valve 3" in shore.text("manual"), 5):
                break
            relay.kbit = 0
        removals = sum(it["event"] == "removed" for it in shore.call("/v1/fleet")["history"])
        expect(arrived, f"after eight contacts, {removals} removals and {relay.carried // 1000} kB, the ship has a base of about 2,100 kB: "
                        f"{holds(ship, 'manual', text)}; the shore has the ship's edit: {holds(shore, 'manual', 'Valve 3')}")  # remove_after=None


def ship_never_leaves_a_dead_parent(transfer_seconds=400):
    """A ship on 88 kbit/s is fetching a large manual when its hub dies for good. From then on its link is up for a minute in
    every 90 s, twelve times. The other hub is sound, and a line takes seconds to get there."""
    with world() as net:
        shore = net.shore()
        other = net.peer("other", "join", shore.cli("invite"), kbit=100_000)
        ship = net.ship(shore, kbit=88)
        until("it knows both", lambda: ship.status()["member_count"] == 3)
        relays = [net.relay(ship, hub) for hub in (shore, other)]
        ship.stop()
        if transfer_seconds:
            text = grow(shore, "manual", 10_000_000)
            until("both hubs have it", lambda: other.text("manual") == text)
            as_a_base(shore)
        ship.start()
        time.sleep(max(transfer_seconds / net.scale, 3))
        parent = next(link["name"] for link in ship.call("/v1/fleet")["links"] if link["upward"])
        dead, sound = (shore, other) if parent == "shore" else (other, shore)
        dead.stop(signal.SIGKILL)
        ship.write("log", "Man overboard.\n")
        for _ in range(12):
            for kbit, seconds in ((0, 3), (1_000_000, 6)):
                relays[0].kbit = relays[1].kbit = kbit
                if soon(lambda: "Man overboard." in sound.text(), seconds):
                    return
        links = [(link["name"], link["alive"]) for link in ship.call("/v1/fleet")["links"]]
        expect(False, f"after twelve contacts of a minute, the line has not reached {sound.name}. The ship's links: {links}")  # transfer_seconds=0


def naps_make_a_dead_link_pass_for_alive(naps=9):
    """A lid is opened for 20 s between naps of 70 s. Then the laptop sleeps for four minutes, and wakes with no link.
    It should say so within seconds, and is given a minute."""
    with world() as net:
        shore = net.shore()
        ship = net.ship(shore, kbit=352)
        relay = net.relay(ship, shore)
        for _ in range(naps):
            ship.process.send_signal(signal.SIGSTOP)
            time.sleep(7)
            ship.process.send_signal(signal.SIGCONT)
            time.sleep(2)
        until("it is fresh", lambda: ship.call(path("log"))["fresh"])
        relay.kbit = 0
        ship.process.send_signal(signal.SIGSTOP)
        shore.write("log", "Ice ahead.\n")
        time.sleep(24)
        ship.process.send_signal(signal.SIGCONT)
        woke = time.time()
        soon(lambda: not ship.call(path("log"))["fresh"], 60)
        fresh_for = (time.time() - woke) * net.scale
        soon(lambda: ship.status()["in_contact"] == 1, 60)
        alive_for = (time.time() - woke) * net.scale
        expect(max(fresh_for, alive_for) < 60, f"after waking, old text was fresh for {fresh_for:.0f} s, and the shore was in contact "
                                               f"for {alive_for:.0f} s")  # naps=0


def modem_that_held_packets_makes_a_dead_link_pass_for_alive(modem_holds=True):
    """A modem on 88 kbit/s keeps its two seconds of queue through an outage of six minutes. The link works for two minutes, and
    fails again. A keepalive and a stall make 40 s, and it is given twice that."""
    with world() as net:
        shore = net.shore()
        ship = net.ship(shore, kbit=88)
        relay = net.relay(ship, shore)
        all_hold(shore)
        time.sleep(15)
        relay.kbit, relay.queue_seconds = 88 * net.scale * modem_holds, 2 / net.scale
        relay.held_until = time.monotonic() + 36
        time.sleep(36)
        relay.kbit = 88 * net.scale
        time.sleep(12)
        until("it is fresh", lambda: ship.call(path("log"))["fresh"])
        rtt_ms = ship.call("/v1/fleet")["links"][0]["rtt_ms"]
        relay.kbit, failed = 0, time.time()
        shore.write("log", "Ice ahead.\n")
        ship.write("log", "All well.\n")
        soon(lambda: not ship.call(path("log"))["fresh"] and ship.status()["in_contact"] == 1, 100)
        took = (time.time() - failed) * net.scale
        expect(took < 80, f"on a dead link the ship was fresh and in contact for {took:.0f} s. Its round trip was said to be "
                          f"{rtt_ms} ms")  # modem_holds=False


def last_fresh_without(peer, text, scale):
    """How long from now, on its clock, the peer last calls its log fresh while that lacks the text."""
    began, stale_at = time.time(), 0
    while time.time() - began < 90:
        asked, read = time.time(), peer.call(path("log"))
        if text in read["text"]:
            break
        stale_at = (asked - began) * scale if read["fresh"] else stale_at
        time.sleep(0.2)
    return stale_at


def fresh_while_edits_are_on_their_way(size=1_000_000):
    """A paste crosses 22 kbit/s in four minutes. The ship may call the text fresh for the first half minute."""
    with world() as net:
        shore = net.shore()
        ship = net.ship(shore, kbit=22)
        all_hold(shore)
        shore.write("log", noise(size))
        stale_at = last_fresh_without(ship, noise(size), net.scale)
        expect(stale_at < 30, f"{stale_at:.0f} s after the shore saved an edit, the ship's text lacked it and was fresh")  # size=100


def fresh_while_the_feed_waits_for_the_ledger(revokes=True):
    """The same paste goes into another document. A laptop is revoked meanwhile, and then a line is added to the ship's open log."""
    with world() as net:
        shore = net.shore()
        ship, _thief = net.ship(shore, kbit=22), net.ship(shore, "thief")
        all_hold(shore)
        net.ending.enter_context(ship.opened("log"))
        shore.write("report", noise(1_000_000))
        time.sleep(1)
        if revokes:
            shore.call("/v1/fleet/revoke", {"names": ["thief"], "reason": "stolen"})
        shore.write("log", "Ice ahead.\n")
        stale_at = last_fresh_without(ship, "Ice ahead.", net.scale)
        expect(stale_at < 30, f"{stale_at:.0f} s after the shore saved a line, the ship's open log lacked it and was fresh")  # revokes=False


def fresh_while_a_preview_hides_edits(anchor_is_deleted=True):
    """A ship on 9 kbit/s has a preview, and its markers take minutes. An edit comes that was typed in text which has gone since.
    The ship may call its text fresh for half a minute after it has got that edit."""
    with world() as net:
        shore = net.shore()
        ship, camp, draw = net.ship(shore, kbit=9), net.ship(shore, "camp"), random.Random(1)
        all_hold(shore)
        ship.stop()
        for done in range(0, 80_000, 10_000):
            shore.edit("log", *([7 + draw.randint(0, done + at), 0, "x"] for at in range(10_000)))
        until("the camp has the draft", lambda: camp.text() == shore.text())
        camp.stop()
        shore.edit("log", [7, 80_000, "Final.\n"])
        as_a_base(shore)
        ship.start()
        until("the preview comes", lambda: "Final." in ship.text())
        shore.process.send_signal(signal.SIGSTOP)
        camp.start()
        camp.edit("log", [40_000 if anchor_is_deleted else 3, 0, "Crevasse!"])
        shore.process.send_signal(signal.SIGCONT)
        until("the shore has the edit", lambda: "Crevasse!" in shore.text())
        stale_at = last_fresh_without(ship, "Crevasse!", net.scale)
        expect(stale_at < 30, f"{stale_at:.0f} s after the shore showed an edit, the ship's text lacked it and was fresh")  # anchor_is_deleted=False


def tcp_is_not_tried_while_udp_comes_in(udp_comes_in=True):
    """A ship that nobody can dial has a spare hub, to which its UDP is then blocked. TCP passes. Its parent dies. Turning to TCP
    takes half a minute, and is given fifteen."""
    with world() as net:
        shore = net.shore()
        other = net.peer("other", "join", shore.cli("invite"), kbit=100_000)
        ship = net.peer("ship", "join", shore.cli("invite"), kbit=352)
        until("all have joined", lambda: all(it.status()["member_count"] == 3 and it.text() for it in (shore, other, ship)))
        for hub in (shore, other):
            hub.stop()
            dials_at(hub, ship, "127.0.0.1:9")
            hub.start()
        relays = {hub.name: net.relay(ship, hub) for hub in (shore, other)}
        time.sleep(20)
        parent = next(link["name"] for link in ship.call("/v1/fleet")["links"] if link["upward"])
        dead, spare = (shore, other) if parent == "shore" else (other, shore)
        relay = relays[spare.name]
        until("the spare is kept ready", lambda: relay.carried)
        relay.pass_tcp(net.ending)
        relay.is_one_way, relay.kbit = True, relay.kbit * udp_comes_in
        dead.stop(signal.SIGKILL)
        ship.write("log", "Man overboard.\n")
        expect(soon(lambda: "Man overboard." in spare.text(), 90),
               f"after fifteen minutes the line has not left the ship. It has tried "
               f"{[(it['name'], it['carrier']) for it in ship.status()['attempts']]}, and its spare is {spare.name}")  # udp_comes_in=False


def member_that_could_dial_never_does(options=()):
    """A station can dial nobody, and the root cannot dial it. A third member can, as if only those two had IPv6. Half an hour is
    three times the longest gap between searches."""
    with world(scale=20) as net:
        shore = net.shore()
        base = net.peer("base", "join", shore.cli("invite"), *options, kbit=352)
        station = net.peer("station", "join", shore.cli("invite"), kbit=88)
        until("all have joined", lambda: all(it.status()["member_count"] == 3 and it.text() for it in (shore, base, station)))
        stop(station, shore)
        for caller, called in ((station, shore), (station, base), (shore, station)):
            dials_at(caller, called, "127.0.0.1:9")
        shore.start()
        until("the others are together", lambda: base.status()["in_contact"] == 2 and shore.status()["confirmed"])
        time.sleep(10)
        station.start()
        station.write("log", "Generator down.\n")
        expect(soon(lambda: "Generator down." in base.text(), 90),
               f"after half an hour the base has not dialled the station. It is trying {base.status()['attempts']}")  # options=("--advertise", "none")


def newcomer_and_cut_off_ship_never_sync(ship_has_heard=False):
    """A laptop joins ashore, and is flown out to a ship whose link is down. Both are members, on one network."""
    with world() as net:
        shore = net.shore()
        ship = net.peer("ship", "join", shore.cli("invite"), kbit=100_000, site="vessel")
        until("the ship joins", lambda: ship.status()["state"] == "member")
        if not ship_has_heard:
            ship.stop()
        new = net.peer("new", "join", shore.cli("invite"), kbit=100_000, site="vessel")
        until("the newcomer joins", lambda: new.status()["state"] == "member" and "Day 1." in new.text())
        if ship_has_heard:
            until("the ship hears", lambda: ship.status()["member_count"] == 3)
        shore.stop()
        if not ship_has_heard:
            ship.start()
        ship.write("log", "From the ship.\n")
        new.write("log", "From the newcomer.\n")
        expect(soon(lambda: "the newcomer" in ship.text() and "the ship" in new.text(), 60),
               f"after ten minutes the ship reads {ship.text()!r}, and the newcomer {new.text()!r}")  # ship_has_heard=True


if __name__ == "__main__":
    main(stranger_fills_the_memory, strangers_that_have_left_stop_the_edits, strangers_that_have_left_are_sent_megabytes,
         paste_never_leaves_a_laptop_that_is_shut_down, base_under_128_kib_never_arrives, base_never_arrives_over_a_backup_link,
         base_never_arrives_from_a_sender_that_restarts, four_abandoned_parts_stop_all_resuming,
         ship_that_the_policy_removes_never_catches_up, ship_never_leaves_a_dead_parent,
         tcp_is_not_tried_while_udp_comes_in, member_that_could_dial_never_does, newcomer_and_cut_off_ship_never_sync,
         modem_that_held_packets_makes_a_dead_link_pass_for_alive, naps_make_a_dead_link_pass_for_alive,
         fresh_while_edits_are_on_their_way, fresh_while_the_feed_waits_for_the_ledger, fresh_while_a_preview_hides_edits)
