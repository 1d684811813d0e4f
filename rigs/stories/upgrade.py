"""A fleet of the first release, which $RELEASED names, is upgraded one laptop at a time. `make upgrade` runs it."""

import os
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

import conflicts
from asides import meanwhile, must, new_id
from fleet import DOCS, PROGRAM, Fleet, Peer, SetUp, path
from stories import claim, mishaps, story, text_of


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


@story
def upgrade_at_work(fleet: Fleet) -> None:
    """A ship is upgraded at sea with unsent edits, open conflicts, history, and a `mirror` that is left running."""
    fleet.program = Path(os.environ["RELEASED"]).resolve()
    peers = ada, bo, sam = fleet.found("ada:A bo:B sam:V", voters=2)
    fleet.load, folder, lines, watch = 1, fleet.root / "mirror", ["heading"], "watch.txt"
    fleet.create(watch, "heading\n", ada)
    fleet.create(conflicts.DOC, conflicts.table({}), ada)

    def cross(rows: list[int]) -> None:
        fleet.split([sam])
        for row in rows:
            conflicts.correct(sam, row, "544")
            conflicts.correct(ada, row, "448")

    def start_mirror() -> subprocess.Popen:
        with open(fleet.root / "mirror.log", "a") as log:
            return subprocess.Popen(sam.line("mirror", folder), stdout=log, stderr=log)

    def writer(peer: Peer, rng) -> None:
        lines.append(line := new_id(peer))
        if peer is ada:
            must(ada, path(watch) + "/append", {"id": line, "text": line + "\n"})
        elif rng.random() < 0.5:
            with open(folder / watch, "a") as file:
                print(line, file=file)
        else:
            loaded = (folder / watch).read_text().splitlines()
            loaded.insert(rng.randint(1, len(loaded)), line)
            (fleet.root / "saving").write_text("\n".join(loaded) + "\n")
            (fleet.root / "saving").rename(folder / watch)

    def look() -> dict:
        where = path(conflicts.DOC) + "/versions"
        history = [[it["authors"], must(sam, f"{where}/{it['id']}")["text"]] for it in must(sam, where)]
        sides = {
            row: [[by["author"], by["text"]] for by in it["sides"]] for row, it in conflicts.conflicts(sam).items()
        }
        return {"history": history, "conflicts": sides, "texts": [text_of(sam, it) for it in [*DOCS, conflicts.DOC]]}

    mirror = start_mirror()
    try:
        fleet.until("the file is written", (folder / watch).exists)
        with meanwhile(fleet, [ada, sam], writer, pause=0.5):
            cross([1, 4])
            fleet.sleep(1)
            fleet.heal()
            fleet.until("both sides show", lambda: [len(it) for it in look()["conflicts"].values()] == [2, 2])
            cross([8, 12])
            fleet.sleep(2)
            sam.typing = False
            fleet.until("the ship's typing is answered", lambda: fleet.sleep(0.3) or not sam.unanswered)
            before = look()
            upgrade_one(fleet, sam)
            for what, now in look().items():
                claim(fleet, "F14", f"{what}-changed", now, before[what])
            sam.typing = True
            fleet.sleep(2)
            fleet.note("old-mirror", ended=mirror.poll())
            mirror.send_signal(fleet.rng.choice([signal.SIGINT, signal.SIGKILL]))
            mirror.wait()
            mirror = start_mirror()
            fleet.sleep(2)
            for peer in ada, bo:
                upgrade_one(fleet, peer)
            fleet.heal()
            fleet.sleep(3)
        fleet.settle()
        follows = fleet.soon(lambda: (folder / watch).read_text() == text_of(ada, watch) == text_of(sam, watch))
        claim(fleet, "I6", "file-follows", follows)
    finally:
        mirror.kill()
        mirror.wait()
    found = Counter(text_of(ada, watch).split())
    claim(fleet, "I6", "line-lost", [it for it in lines if not found[it]], [])
    claim(fleet, "I6", "line-doubled", list(found - Counter(lines)), [])
    for peer in peers:
        claim(fleet, "F14", "conflicts-once-met", sorted(conflicts.conflicts(peer)), [1, 4, 8, 12])
