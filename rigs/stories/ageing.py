"""Stories of what only age brings: markers that lie in segments, and streams that lie in the archive."""

import signal

from stories import churn, harm, mishaps, prose, story, used


def harm_the_table(fleet, peer):
    peer.stop(signal.SIGTERM)
    harm(fleet, peer, *used(fleet, peer, ["blobs.redb"]), fleet.rng.choice(["bit", "sector"]))
    peer.start()


@story
def long_absence(fleet):
    """One document gathers 400,000 markers while a ship and then a hut are away, and all go on typing in it."""
    peers = ada, bo, cy, di, sam, tim = fleet.found()
    rng, doc, fleet.load = fleet.rng, "busy.md", 1
    fleet.create(doc, prose(rng, 3000) + fleet.fresh(4), ada)
    for peer in peers:
        peer.follows[doc] = rng.random() < 0.5

    def all_type():
        for peer in peers:
            peer.edit(doc, lambda text: [[rng.randint(0, len(text)), 0, fleet.fresh(2)]])

    fleet.split([sam, tim])
    for turn in range(20):
        for _ in range(20):
            churn(fleet, rng.choice([ada, bo]), doc, 500, 3000, rng, typed=4)
        all_type()
        if turn == 10:
            fleet.split([sam, tim], [di])
        if rng.random() < 0.3:
            rng.choice(peers).restart()
        fleet.sleep(0.4)
    harm_the_table(fleet, rng.choice([ada, bo]))
    how = rng.choice(["newcomer", "empty", "removal", "nothing"])
    if how == "newcomer":
        peers.append(fleet.admit("nia", "N", ada, apart=[di, sam, tim]))
    elif how == "empty":
        cy.lose_disk("empty")
        cy.start()
    elif how == "removal":
        fleet.remove(ada, [sam, tim])
        fleet.sleep(3)
    for away in rng.choice([[di], [sam, tim]]), []:
        fleet.split(away)
        for _ in range(4):
            fleet.sleep(rng.random() * 0.6)
            all_type()
            rng.choice(peers).restart()
        fleet.sleep(2)
    fleet.probe(peers, [doc])


@story
def old_streams(fleet):
    """After 800 starts, a ship that missed most of them returns, a newcomer joins, and a disk is lost or put back."""
    peers = ada, bo, cy, di, sam, tim = fleet.found(ship_kbit=64)
    rng, load, victim = fleet.rng, fleet.load, fleet.rng.choice(peers[:4])
    fleet.create("quiet.md", fleet.fresh(40), ada)
    fleet.load = 0.2
    for turn in range(800):
        peer = rng.choice([di] * 20 + [sam] * 10 + peers)
        peer.restart(rng.choice([signal.SIGKILL, signal.SIGTERM]))
        peer.edit("quiet.md", lambda text: [[len(text), 0, fleet.fresh(1)], [0, 1, ""]])
        if turn == 100:
            fleet.split([sam, tim])
        elif turn == 500:
            victim.back_up()
    fleet.load = load
    if rng.random() < 0.6:
        fleet.remove(ada, [sam, tim])
        fleet.cleanup_passes(ada)
    harm_the_table(fleet, rng.choice(peers))
    peers.append(fleet.admit("nia", "N", ada, apart=[sam, tim]))
    victim.lose_disk(rng.choice(["old", "empty"]))
    victim.start()
    fleet.heal()
    mishaps(fleet, peers, 3, network=False)
    fleet.probe(peers)
