"""Measures attachments on two real peers: bytes on a satellite link, what text pays in delay, and memory.

    python3 rigs/attachments.py link --megabytes 10 [--outages] [--loss 0.01]
    python3 rigs/attachments.py delay --megabytes 100 [--seconds 600] [--loss 0.01]
    python3 rigs/attachments.py memory --megabytes 1000
"""

import argparse
import heapq
import itertools
import json
import random
import select
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from laptop import Laptop, WebSocket, path, until

KBIT, ONE_WAY_SECONDS, QUEUE_SECONDS, IP_AND_UDP_BYTES = 352, 0.35, 1.0, 28
OUTAGE_EVERY_SECONDS, OUTAGE_SECONDS = 60, 10
EDITS_A_SECOND = 4


def address(text: str) -> tuple[str, int]:
    host, port = text.split(":")
    return host, int(port)


class Satellite(threading.Thread):
    """Between a ship, which dials its address, and the shore. It counts what it carries, with IP's headers."""

    def __init__(self, shore: str, loss: float) -> None:
        super().__init__(daemon=True)
        self.ends = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
        for end in self.ends:
            end.bind(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.ends[0].getsockname()[1]}"
        self.targets, self.loss = [address(shore)] * 2, loss
        self.carried, self.lost_in_outages = [0, 0], 0
        self.outages_since: float | None = None

    def is_out(self, now: float) -> bool:
        since = self.outages_since
        return since is not None and (now - since) % OUTAGE_EVERY_SECONDS > OUTAGE_EVERY_SECONDS - OUTAGE_SECONDS

    def run(self) -> None:
        free_at, order = [0.0, 0.0], itertools.count()
        flying: list[tuple[float, int, int, bytes]] = []
        while True:
            wait = max(0, flying[0][0] - time.monotonic()) if flying else 1
            for end in select.select(self.ends, [], [], wait)[0]:
                with suppress(OSError):
                    side, now = self.ends.index(end), time.monotonic()
                    packet, self.targets[side] = end.recvfrom(2048)
                    size = len(packet) + IP_AND_UDP_BYTES
                    if self.is_out(now):
                        self.lost_in_outages += size
                    elif free_at[side] < now + QUEUE_SECONDS:
                        free_at[side] = max(free_at[side], now) + size / (KBIT * 125)
                        self.carried[side] += size
                        if random.random() >= self.loss:
                            heapq.heappush(flying, (free_at[side] + ONE_WAY_SECONDS, next(order), 1 - side, packet))
            while flying and flying[0][0] <= time.monotonic():
                _, _, side, packet = heapq.heappop(flying)
                self.ends[side].sendto(packet, self.targets[side])


@contextmanager
def fleet(number: int, loss: float | None) -> Iterator[tuple[Laptop, Laptop, Satellite]]:
    """With no `loss`, the two talk directly."""
    with tempfile.TemporaryDirectory() as root:
        shore = Laptop(Path(root), "shore", 1, host=f"127.77.{number}.1")
        ship = Laptop(Path(root), "ship", 1, host=f"127.77.{number}.2")
        link = Satellite(shore.listen, loss or 0)
        link.start()
        if loss is not None:
            shore.advertised, ship.advertised = link.address, f"{ship.host}:17703"
        try:
            shore.join("init", kbit=1_000_000)
            shore.write("log", "")
            ship.join("join", max(shore.cli("invite").split(), key=len), kbit=1_000_000 if loss is None else KBIT)
            until("the ship has caught up", lambda: ship.status()["confirmed"])
            yield shore, ship, link
        finally:
            shore.stop()
            ship.stop()


def attach(peer: Laptop, megabytes: int) -> Path:
    file = peer.root / "manual.pdf"
    with file.open("wb") as out:
        for _ in range(megabytes):
            out.write(random.randbytes(1_000_000))
    peer.cli("attach", "manuals", file)
    return file


def received(peer: Laptop) -> int:
    return sum(it["received"] for it in peer.call("/v1/files")["files"])


def await_file(peer: Laptop, file: Path) -> None:
    until("the file has come", lambda: [it for it in peer.call("/v1/files")["files"] if it["here"]], 7200, 0.5)
    with subprocess.Popen(peer.line("files", "cat", file.name), stdout=subprocess.PIPE) as cat:
        subprocess.run(["cmp", file, "-"], stdin=cat.stdout, check=True)


def bytes_on_the_link(options: argparse.Namespace) -> dict[str, float]:
    with fleet(0, options.loss) as (shore, ship, link):
        before, began, size = list(link.carried), time.monotonic(), options.megabytes * 1e6
        link.outages_since = began if options.outages else None
        await_file(ship, attach(shore, options.megabytes))
        back, forth = ((now - then) / size for now, then in zip(link.carried, before, strict=True))
        seconds, lost = time.monotonic() - began, link.lost_in_outages / size
        return {"both_ways": forth + back, "forth": forth, "back": back, "lost_in_outages": lost, "seconds": seconds}


def delays(number: int, options: argparse.Namespace, megabytes: int) -> dict[str, float]:
    """From a save on the shore until the ship shows it, which is the way that the file goes."""
    with fleet(number, options.loss) as (shore, ship, _):
        watch = WebSocket(ship, path("log") + "/live")
        seen: list[float] = []

        def type_on() -> None:
            for _ in range(options.seconds * EDITS_A_SECOND):
                time.sleep(random.expovariate(EDITS_A_SECOND))
                shore.call(path("log") + "/append", {"id": shore.new_id(), "text": f"{time.monotonic():.3f}\n"})

        if megabytes:
            attach(shore, megabytes)
        threading.Thread(target=type_on, daemon=True).start()
        while len(seen) < options.seconds * EDITS_A_SECOND:
            for *_, text in watch.next("change")["patches"]:
                seen += [time.monotonic() - float(saved) for saved in text.split()]
        seen.sort()
        return {"p50": seen[len(seen) // 2], "p99": seen[len(seen) * 99 // 100], "megabytes": received(ship) / 1e6}


def delay_of_text(options: argparse.Namespace) -> dict[str, float]:
    """Two fleets run at once, so that both meet the same load on this machine."""
    with ThreadPoolExecutor() as pool:
        runs = {"idle": pool.submit(delays, 0, options, 0), "busy": pool.submit(delays, 1, options, options.megabytes)}
        return {f"{name}_{what}": value for name, run in runs.items() for what, value in run.result().items()}


def peak_mib(peer: Laptop) -> float:
    lines = Path(f"/proc/{peer.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) / 1024 for line in lines if line.startswith("VmHWM"))


def memory(options: argparse.Namespace) -> dict[str, float]:
    with fleet(0, None) as (shore, ship, _):
        before, file, began = peak_mib(ship), attach(shore, options.megabytes), time.monotonic()
        await_file(ship, file)
        peaks = {"sender_mib": peak_mib(shore), "receiver_mib": peak_mib(ship)}
        return {"before_mib": before, **peaks, "seconds": time.monotonic() - began}


def main() -> None:
    measures = {"link": bytes_on_the_link, "delay": delay_of_text, "memory": memory}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=measures)
    parser.add_argument("--megabytes", type=int, required=True)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--loss", type=float, default=0.0)
    parser.add_argument("--outages", action="store_true", help="ten seconds of each minute")
    options = parser.parse_args()
    print(json.dumps({name: round(value, 4) for name, value in measures[options.what](options).items()}))


if __name__ == "__main__":
    main()
