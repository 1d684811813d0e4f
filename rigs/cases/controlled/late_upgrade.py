"""A camp that syncs by parcel runs another version than its base. DRIFTLINE is the earlier, NEW the later."""

import os
import time
from pathlib import Path

from cut_links import Fleet, Peer, carry, noise
from runner import case, main

# isort: split
from laptop import until
from peers import expect


def apart(fleet: Fleet, upgraded: str) -> tuple[Peer, Peer]:
    """One end is upgraded while a parcel is on its way in each direction."""
    fleet.scale = 5
    ada, sam = fleet.add("ada", "base"), fleet.add("sam", "camp")
    ada.write("ice/log", "Wind 40.\n")
    fleet.seat(ada)
    fleet.rest()
    fleet.split([sam])
    packs = []
    for sender, taker in (ada, sam), (sam, ada):
        sender.write(f"ice/{sender.name}", "Packed before.\n")
        packs.append((taker, sender.pack(taker.site)[0]))
    peer = {"base": ada, "camp": sam}[upgraded]
    peer.stop()
    peer.program = Path(os.environ["NEW"]).resolve()
    peer.start()
    for taker, files in packs:
        taker.unpack(files)
    expect(ada.text("ice/sam") == sam.text("ice/ada") == "Packed before.\n", "a parcel on its way was not taken")
    return ada, sam


def exchange(ada: Peer, sam: Peer, times: int) -> None:
    for _ in range(times):
        for sender, taker in (ada, sam), (sam, ada):
            carry(sender, taker, 20_000)
            time.sleep(4)


def keeps_in_step(fleet: Fleet, upgraded: str) -> None:
    ada, sam = apart(fleet, upgraded)
    for it in ada, sam:
        it.put(f"ice/{it.name}.bin", noise(50_000, it.name))
        it.write("ice/log", f"{it.name} {noise(20_000, it.name).hex()}\n")
    exchange(ada, sam, 1)
    ada.fetch("ice/sam.bin")
    sam.fetch("ice/ada.bin")
    exchange(ada, sam, 5)
    expect(ada.text("ice/log") == sam.text("ice/log"), "the texts differ")
    expect(ada.bytes_of("ice/sam.bin") and sam.bytes_of("ice/ada.bin"), "a file has not crossed")
    until("the council decides", lambda: ada.command("remove", "sam").returncode == 0, 30)
    sam.write("ice/log", "Removed.\n")
    exchange(ada, sam, 5)
    is_back = sam.status()["state"] == "member" and ada.text("ice/log").endswith("Removed.\n")
    expect(is_back, f"the camp is {sam.status()['state']}")


@case
def camp_upgrades_late(fleet: Fleet) -> None:
    keeps_in_step(fleet, "base")


@case
def base_upgrades_late(fleet: Fleet) -> None:
    keeps_in_step(fleet, "camp")


if __name__ == "__main__":
    main(Fleet)
