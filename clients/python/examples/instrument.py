"""instrument.py DOCUMENT [READINGS] [SECONDS]: logs a thermistor, and misses no reading while the peer restarts."""

import math
import queue
import sys
import threading
import time

import driftline


def read_thermistor() -> float:
    """Stands in for the serial port."""
    return -20 + 5 * math.sin(time.time() / 60)


def measure(readings: int, seconds: float, lines: queue.SimpleQueue[str | None]) -> None:
    """On a thread of its own, so that it keeps its pace while `append` waits."""
    for number in range(readings):
        lines.put(f"{number},{time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime())},{read_thermistor():.2f}\n")
        time.sleep(seconds)
    lines.put(None)


def main(document: str, readings: str = "60", seconds: str = "1") -> None:
    peer = driftline.Peer()
    lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
    threading.Thread(target=measure, args=(int(readings), float(seconds), lines), daemon=True).start()
    for line in iter(lines.get, None):
        try:
            peer.append(document, line)
        except driftline.InDoubt as doubt:
            print(doubt, file=sys.stderr)


if __name__ == "__main__":
    main(*sys.argv[1:])
