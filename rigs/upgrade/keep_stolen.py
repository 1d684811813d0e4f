"""Like keep.py, for a crew that follows a thief's council, and a camp that holds a revoked laptop's text.

    DRIFTLINE=PROGRAM python3 -B rigs/upgrade/keep_stolen.py COMMIT
"""

import sys
from typing import Any

from keep import LOG, Fleet, clean_up, day, delete, keep, spread, texts
from laptop import Laptop, start, stop, until

HOME = day(1) + "Do not open.\nSeen.\n"


def hears_of(voter: str, *laptops: Laptop) -> None:
    until("they know the voter", lambda: all(it.call("/v1/fleet")["council"]["voters"] == [voter] for it in laptops))


def stolen(it: Fleet) -> None:
    base, camp, lost = it.add("base", "rothera"), it.add("camp", "sky-blu"), it.add("lost", "sky-blu")
    base.cli("voters", "base")
    ship, mate, thief = it.add("ship", "aurora"), it.add("mate", "aurora"), it.add("thief", "aurora", "--operator")
    base.write(LOG, day(1))
    clean_up(*it.laptops)
    hears_of("base", *it.laptops)
    camp.cli("pause")
    until("the site is silent", lambda: all(laptop.status()["in_contact"] == 2 for laptop in (camp, lost)))
    lost.write("voyage.md", "An honest entry.\n")
    spread("voyage.md", lost, camp)
    stop(lost)
    base.cli("revoke", "lost", "--reason", "overboard")
    camp.cli("resume")
    until("the camp lists what it took out", lambda: base.call("/v1/fleet/revoked-edits"))
    clean_up(base, camp, ship, mate, thief)
    stop(ship, mate)
    # The thief must have read at least as far as the crew.
    thief.cli("invite")
    stop(thief)
    base.cli("revoke", "thief", "--reason", "stolen")
    stop(base, camp)

    start(thief)
    thief.cli("restore-council", "--reason", "mine", "--yes")
    thief.cli("voters", "thief")
    start(ship, mate)
    hears_of("thief", ship, mate)
    for key in "Do not open.\n":
        ship.write(LOG, key)
    spread(LOG, ship, mate)
    mate.write(LOG, "Seen.\n")
    spread(LOG, mate, thief)
    delete(thief, LOG, "not ")
    spread(LOG, thief, ship, mate)
    stop(thief, ship, mate)
    it.laptops.remove(thief)
    it.laptops.remove(lost)


def look(laptop: Laptop) -> dict[str, Any]:
    laptop.start()
    seen = {"texts": texts(laptop), "fleet/revoked-edits": laptop.call("/v1/fleet/revoked-edits")}
    laptop.stop()
    return seen


def come_home(laptops: list[Laptop]) -> dict[str, str]:
    start(*laptops)
    until("the crew's edits are home", lambda: laptops[0].text(LOG) == HOME)
    return texts(laptops[0])


if __name__ == "__main__":
    keep(stolen, commit=sys.argv[1], look=look, meet=come_home)
