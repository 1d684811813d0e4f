"""A story of clients that name the peer's run, and retry as the manual's table says."""

from collections import Counter, defaultdict
from types import SimpleNamespace

from asides import ask, insist, meanwhile, must, new_id
from fleet import path
from stories import claim, mishaps, story

DOC = "readings.csv"


@story
def retries_by_run(fleet):
    """Answers go unheard, and are asked for much later: after kills, pauses, a removal, and an old or empty disk."""
    peers = ada, _, _, di, sam, tim = fleet.found()
    fleet.load, lines, unheard, where = 1, [], defaultdict(list), path(DOC) + "/append"
    fleet.create(DOC, "\n", ada)

    def retry(line, rng):
        while True:
            status, answer = insist(line.peer, where, line.request)
            line.fate = "saved" if status == 200 else "in doubt" if answer.get("maybe_saved_before") else answer["code"]
            line.ids.update([answer["ids"]] if status == 200 else [])
            if line.fate != "run-ended" or rng.random() < 0.3:  # Some take "not saved" for an answer.
                return
            line.request = {**line.request, "run": must(line.peer, path(DOC), method="PUT")["run"]}

    def logger(peer, rng):
        waiting, disk, id = unheard[peer], peer.disk, new_id(peer)
        request = {"id": id, "run": must(peer, path(DOC), method="PUT")["run"], "text": id + "\n"}
        lines.append(line := SimpleNamespace(id=id, peer=peer, disk=disk, request=request, ids=set()))
        waiting.append(line)
        if rng.random() < 0.8:  # Otherwise it is the request that gets lost.
            status, answer = ask(peer, where, request)
            line.ids.update([answer["ids"]] if status == 200 else [])
        if rng.random() < 0.7:
            retry(waiting.pop(rng.randrange(len(waiting))), rng)

    victim = fleet.rng.choice([di, sam, peers[1]])
    with meanwhile(fleet, peers, logger):
        mishaps(fleet, peers, 2)
        victim.back_up()
        mishaps(fleet, peers, 3)
        fleet.split([sam, tim])
        if fleet.rng.random() < 0.5:
            fleet.remove(ada, [sam, tim])
            fleet.cleanup_passes(ada)
        victim.lose_disk(fleet.rng.choice(["old", "empty"]))
        fleet.split([victim] * (fleet.rng.random() < 0.5))
        victim.start()
        fleet.sleep(2)
        fleet.heal()
        mishaps(fleet, peers, 3)
        fleet.heal()
    for waiting in unheard.values():
        for line in waiting:
            retry(line, fleet.rng)
    fleet.settle()

    def none(promise, what, is_wrong):
        claim(fleet, promise, what, [it.id for it in lines if is_wrong(it)], [])

    none("A10", "odd-answer", lambda it: it.fate not in ("saved", "in doubt", "run-ended"))
    none("A10", "in-doubt-on-a-sound-disk", lambda it: it.fate == "in doubt" and it.peer is not victim)
    none("A10", "saved-and-then-not", lambda it: it.fate == "run-ended" and it.ids)
    none("A1", "saved-under-two-ids", lambda it: len(it.ids) > 1)
    found = Counter(must(ada, path(DOC))["text"].split())  # The judge sees to it that all have the same text.
    none("A1", "line-doubled", lambda it: found[it.id] > 1)
    none("A10", "not-saved-but-there", lambda it: it.fate == "run-ended" and found[it.id])
    none("S3", "line-lost", lambda it: it.ids and it.disk == it.peer.disk and not found[it.id])
