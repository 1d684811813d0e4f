"""A fleet of the first release, which $RELEASED names, is upgraded one laptop at a time. `make upgrade` runs it."""

import os
import signal
import time
from pathlib import Path

from fleet import DOCS, PROGRAM, Fleet, Peer, SetUp
from stories import mishaps, story


def upgrade_one(fleet: Fleet, peer: Peer) -> None:
    """The old program is stopped or killed, and the new one is killed a few times while it converts the folder."""
    peer.stop(fleet.rng.choice([signal.SIGTERM, signal.SIGKILL]))
    peer.program = PROGRAM
    fleet.block(fleet.blocked)
    for _ in range(fleet.rng.choice([0, 1, 3])):
        peer.start(wait=False)
        time.sleep(fleet.rng.random() * 0.05)
        peer.stop()
    peer.start()


def says(peer: Peer, words: str) -> bool:
    return words in ((peer.status() or {}).get("problem") or "")


def names_the_version(old: Peer) -> bool:
    """The first release could not tell which side is the newer."""
    return says(old, "a newer version") or says(old, "another version")


def split_council(fleet: Fleet, new: list[Peer], old: list[Peer], operator: Peer) -> None:
    """One voter of three has been upgraded, and tries to restore the council."""
    fleet.probe(new)
    fleet.probe(old)
    restoring = operator.cli("restore-council", "--reason", "impatience", "--yes")
    if restoring.returncode == 0 or "older version" not in restoring.stderr:
        raise SetUp(f"restore-council is refused for the older version: {restoring.stdout} {restoring.stderr}")
    fleet.until("the new side says who must upgrade", lambda: says(operator, "it must be upgraded there"))
    fleet.until("the old side names another version", lambda: any(names_the_version(it) for it in old))


@story
def upgrade(fleet: Fleet) -> None:
    """In a random order, under load and faults. The voters are split for a while, and a removed ship comes last."""
    fleet.program = Path(os.environ["RELEASED"]).resolve()
    peers = fleet.found("ada:A bo:B cy:C di:D ed:D sam:V tim:V")
    shore, ship, rng = peers[:5], peers[5:], fleet.rng
    voters = shore[:3]
    fleet.sleep(1)
    fleet.split(ship)
    fleet.remove(shore[1], ship)
    fleet.cleanup_passes(shore[0])
    if rng.random() < 0.5:
        fleet.agree(shore[0], "voters", {"names": []}, "PUT")  # The council then retreats onto the old laptops.
    order = rng.sample(shore, len(shore))
    for count, peer in enumerate(order, 1):
        upgrade_one(fleet, peer)
        if peer is min(voters, key=order.index):
            split_council(fleet, order[:count], order[count:], peer)
        mishaps(fleet, peers, 1.5, network=False)
    fleet.probe(shore)
    fleet.cleanup_passes(shore[0])

    fleet.heal()
    fleet.until("the ship names another version", lambda: any(names_the_version(it) for it in ship))
    fleet.until("the shore says who must upgrade", lambda: any(says(it, "older version") for it in shore))
    fleet.probe(ship)
    for peer in rng.sample(ship, len(ship)):
        upgrade_one(fleet, peer)
        mishaps(fleet, peers, 1, network=False)
    fleet.probe(peers, DOCS)

    def knows_that_all_are_upgraded(peer: Peer) -> bool:
        roster = peer.roster()
        return bool(roster) and all(it["wire_format"] == roster["wire_format"] for it in roster["members"])

    fleet.until("all know that all are upgraded", lambda: all(map(knows_that_all_are_upgraded, peers)))
    fleet.until("nobody speaks of versions", lambda: not any(says(it, "version") for it in peers))
