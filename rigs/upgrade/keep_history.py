"""Like keep.py, for a fleet with a history: versions, a finished erasure, a voyage, the trash and a kill.

    DRIFTLINE=PROGRAM python3 -B rigs/upgrade/keep_history.py COMMIT
"""

import signal
import sys
import time
from datetime import UTC, datetime
from typing import Any

from keep import Fleet, clean_up, day, delete, keep, spread, texts
from laptop import Laptop, start, stop, until

MOMENTS: list[str] = []


def come_and_go(laptop: Laptop, doc: str, number: int) -> None:
    """Writes two lines, notes a moment, and deletes the first."""
    laptop.write(doc, day(number) + day(number + 1))
    time.sleep(2)
    MOMENTS.append(f"docs/{doc}/changes?since={datetime.now(UTC):%FT%TZ}")
    time.sleep(1)
    delete(laptop, doc, day(number))


def history(it: Fleet) -> None:
    ada, ship = it.add("ada", "rothera"), it.add("ship", "aurora")
    for doc in "log", "leaky", "old":
        ada.write(doc, day(1) + "The password is krill.\n" * (doc == "leaky"))
        spread(doc, ada, ship)
    come_and_go(ada, "log", 2)
    clean_up(ada)
    delete(ada, "leaky", "The password is krill.\n")
    ada.cli("history", "erase", "leaky", "--yes")
    clean_up(ada)
    time.sleep(10)
    come_and_go(ada, "leaky", 4)
    clean_up(ada)
    ada.cli("rm", "old")
    come_and_go(ship, "leaky", 6)
    spread("leaky", ship, ada)
    time.sleep(3)
    ada.stop(signal.SIGKILL)
    come_and_go(ship, "log", 8)
    stop(ship)
    start(ship)
    come_and_go(ship, "leaky", 10)
    stop(ship)


def look_back(laptop: Laptop) -> dict[str, Any]:
    laptop.start()
    seen: dict[str, Any] = {"texts": texts(laptop)}
    until("it has a history", lambda: laptop.call("/v1/docs/leaky/versions"))
    for path in "docs/log/versions", "docs/leaky/versions":
        for version in laptop.call(f"/v1/{path}"):
            seen[f"{path}/{version['id']}"] = laptop.call(f"/v1/{path}/{version['id']}")
    for path in MOMENTS:
        parts = laptop.call(f"/v1/{path}")["parts"]
        seen[path] = {"parts": [{key: part[key] for key in ("kind", "text", "author", "at")} for part in parts]}
    laptop.stop()
    return seen


if __name__ == "__main__":
    keep(history, commit=sys.argv[1], look=look_back)
