"""Like keep.py, for a fleet with open conflicts, a settled one, and an unsent edit that will raise another.

    DRIFTLINE=PROGRAM python3 -B rigs/upgrade/keep_conflicts.py COMMIT
"""

import sys
from typing import Any

from keep import Fleet, clean_up, keep, spread, texts
from laptop import Laptop, start, stop, until

# Each document's text, and what ada and the ship replace in it while they are apart.
CROSSINGS = {
    "number": ("Log.\nThe wind is 40 kn today.\nEnd.\n", ("40", "55"), ("40", "60")),
    "deleted": ("Log.\nOpen the third valve daily.\nEnd.\n", ("Open the third valve daily.\n", ""), ("third", "fifth")),
    "settled": ("Log.\nThe ice is thin here.\nEnd.\n", ("thin", "thick"), ("thin", "gone")),
}


def replace(laptop: Laptop, doc: str, old: str, new: str) -> None:
    laptop.edit(doc, (laptop.text(doc).index(old), len(old), new))


def has_both_sides(laptop: Laptop, docs: list[str]) -> bool:
    return [(it["doc"], len(it["sides"])) for it in laptop.call("/v1/conflicts")] == [(doc, 2) for doc in sorted(docs)]


def conflicts(it: Fleet) -> None:
    ada, ship = it.add("ada", "rothera"), it.add("ship", "aurora")
    ada.write("unsent", "Log.\nThe depot has 12 drums left.\nEnd.\n")
    for doc, (text, *_) in CROSSINGS.items():
        ada.write(doc, text)
        spread(doc, ada, ship)
    clean_up(ada, ship)
    stop(ada, ship)
    for laptop in ada, ship:
        start(laptop)
        for doc, (_, adas, ships) in CROSSINGS.items():
            replace(laptop, doc, *(adas if laptop is ada else ships))
        stop(laptop)
    start(ada, ship)
    until("both sides show", lambda: all(has_both_sides(laptop, list(CROSSINGS)) for laptop in (ada, ship)))
    ada.call(f"/v1/conflicts/{ada.call('/v1/conflicts?doc=settled')[0]['id']}/settle", {})
    until("one is settled", lambda: all(has_both_sides(laptop, ["number", "deleted"]) for laptop in (ada, ship)))
    clean_up(ada, ship)
    stop(ada, ship)
    for laptop, drums in (ada, "9"), (ship, "7"):
        start(laptop)
        replace(laptop, "unsent", "12", drums)
        stop(laptop)


def look_at_conflicts(laptop: Laptop) -> dict[str, Any]:
    laptop.start()
    seen: dict[str, Any] = {"texts": texts(laptop)}
    seen["conflicts"] = [
        {key: it[key] for key in ("doc", "position", "text")}
        | {"sides": [{key: side[key] for key in ("author", "text", "partial")} for side in it["sides"]]}
        for it in laptop.call("/v1/conflicts")
    ]
    laptop.stop()
    return seen


if __name__ == "__main__":
    keep(conflicts, commit=sys.argv[1], look=look_at_conflicts)
