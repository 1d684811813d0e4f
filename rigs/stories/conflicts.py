"""A story of corrections that are made apart."""

import itertools

from asides import ask, meanwhile, must, new_id
from fleet import path
from stories import claim, mishaps, story, text_of

DOC, ROWS = "valves.md", range(16)


def table(values):
    return "".join(f"valve-{row:02} holds {values.get(row, '444')} psi\n" for row in ROWS)


def correct(peer, row, value):
    """Changes only the digit that differs, as a person would."""
    digit = next(at for at in range(3) if value[at] != "4")

    def is_saved():
        seen = must(peer, path(DOC))
        patch = [seen["text"].index(f"valve-{row:02}") + len("valve-00 holds ") + digit, 1, value[digit]]
        return (
            ask(peer, path(DOC) + "/edits", {"id": new_id(peer), "base": seen["version"], "patches": [patch]})[0] == 200
        )

    peer.fleet.until(f"{peer.name} corrects a value", is_saved)


def conflicts(peer):
    return {it["line"] - 1: it for it in must(peer, f"/v1/conflicts?doc={DOC}")}


@story
def corrections(fleet):
    """Ship and shore correct the same numbers. No reader gets a number that nobody wrote without its conflict."""
    peers = ada, bo, cy, di, sam, tim = fleet.found()
    rng, fleet.load = fleet.rng, 1
    fleet.create(DOC, table({}), ada)
    for peer in rng.sample(peers, 3):
        peer.follows[DOC] = True
    fleet.cleanup_passes(ada)
    rows = rng.sample(ROWS, 10)
    both, unflagged = sorted(rows[:6]), []
    aboard = {row: rng.choice([sam, tim]) for row in both + rows[6:8]}
    ashore = {row: rng.choice([ada, bo, di]) for row in both + rows[8:]}
    values = {**dict.fromkeys(aboard, "544"), **dict.fromkeys(ashore, "448"), **dict.fromkeys(both, "548")}

    def reader(peer, _):
        garbled = {row for row, line in enumerate(must(peer, path(DOC))["text"].splitlines()) if "548" in line}
        if missing := garbled - conflicts(peer).keys():
            unflagged.append([peer.name, fleet.now(), sorted(missing)])

    def sides(peer):
        return [[row, sorted([by["author"], by["text"]] for by in it["sides"])] for row, it in conflicts(peer).items()]

    def all_show(what, rows):
        expected = [table(values), [[row, [[ashore[row].name, "448"], [aboard[row].name, "544"]]] for row in rows]]
        fleet.soon(lambda: all([text_of(it, DOC), sides(it)] == expected for it in peers), every=0.5)
        for peer in peers:
            claim(fleet, "K1" if rows == both else "K2", f"conflicts-{what}", sides(peer), expected[1])
            claim(fleet, "K1" if rows == both else "K2", f"text-{what}", text_of(peer, DOC), expected[0])

    fleet.split([sam, tim])
    fleet.sleep(rng.choice([0, 2]))  # At first, neither side knows that the link is down.
    for authors, value in rng.sample([(aboard, "544"), (ashore, "448")], 2):
        for row, peer in authors.items():
            correct(peer, row, value)
            if rng.random() < 0.15:
                peer.restart()
    if rng.random() < 0.5:
        fleet.remove(ada, [sam, tim])
        fleet.cleanup_passes(ada)
    mishaps(fleet, peers, rng.choice([0, 3, 8]), network=False)
    with meanwhile(fleet, peers, reader, pause=0.05):
        fleet.heal()
        mishaps(fleet, peers, 3)
        fleet.heal()
        all_show("once-met", both)
        fleet.cleanup_passes(ada)
        fleet.sleep(6)  # Intact seals have gone by then.
    cy.lose_disk("empty")
    cy.start()
    peers.append(fleet.add("nia", "N", ada))
    with meanwhile(fleet, [cy, peers[-1]], reader, pause=0.02):
        all_show("after-cleanup", both)
    claim(fleet, "K1", "garbled-with-no-conflict", unflagged, [])

    fleet.split([sam, tim])
    settlers = itertools.cycle([[peers[-1]], [sam], [tim, di]])  # The last two settle alike, while apart.
    for row, wording in zip(both[1:], rng.sample(["544", "448", "500", "544", None], 5), strict=True):
        values[row] = wording or values[row]
        for peer in next(settlers):
            must(peer, f"/v1/conflicts/{conflicts(peer)[row]['id']}/settle", {"text": wording} if wording else {})
            if rng.random() < 0.3:
                peer.restart()
    fleet.heal()
    mishaps(fleet, peers, 2)
    fleet.heal()
    fleet.settle()
    all_show("once-settled", both[:1])
