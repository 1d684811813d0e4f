"""Like keep.py, for attachments, a person, a protected folder, and a camp that syncs by parcel.

    DRIFTLINE=PROGRAM python3 -B rigs/upgrade/keep_office.py COMMIT
"""

import sys
from typing import Any

from keep import LOG, Fleet, clean_up, day, keep, texts
from laptop import Laptop, start, stop, until


def attach(it: Fleet, laptop: Laptop, doc: str, name: str) -> None:
    file = it.root / name
    file.write_bytes(name.encode() * 5000)
    laptop.cli("attach", doc, file)


def office(it: Fleet) -> None:
    base, camp = it.add("base", "rothera"), it.add("camp", "sky-blu")
    base.cli("voters", "base")
    base.write(LOG, day(1))
    base.write("manuals/pump.md", "Prime it.\n")
    attach(it, base, "manuals/pump.md", "pump.bin")
    base.cli("folders", "protect", "manuals", "--editors", "rothera")
    base.cli("people", "add", "cook")
    until("the camp has the file", lambda: [file["here"] for file in camp.call("/v1/files")["files"]] == [True])
    clean_up(base, camp)
    stop(camp)
    base.write(LOG, day(2))
    base.cli("pack", "--for", "sky-blu", it.root / "stick")
    stop(base)
    start(camp)
    camp.cli("unpack", it.root / "stick")
    until("the parcel is in", lambda: camp.text(LOG) == day(1) + day(2))
    attach(it, camp, LOG, "core.bin")
    stop(camp)


def look(laptop: Laptop) -> dict[str, Any]:
    laptop.start()
    seen = {"texts": texts(laptop), **{it: laptop.call(f"/v1/{it}") for it in ("people", "protections")}}
    laptop.stop()
    return seen


def meet(laptops: list[Laptop]) -> dict[str, str]:
    start(*laptops)
    until("the camp's link has come", lambda: "core.bin" in laptops[0].text(LOG))
    return texts(laptops[0])


if __name__ == "__main__":
    keep(office, commit=sys.argv[1], look=look, meet=meet)
