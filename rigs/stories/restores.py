"""Stories of history: texts that are wiped, and brought back."""

import datetime
import time
from collections import Counter

from asides import ask, insist, meanwhile, must, new_id
from fleet import path
from stories import claim, mishaps, story


def append(peer, doc, text):
    return must(peer, path(doc) + "/append", {"id": new_id(peer), "text": text})


def versions(peer, doc):
    return [it["id"] for it in must(peer, path(doc) + "/versions")]


def texts(peer, doc):
    return [must(peer, f"{path(doc)}/versions/{it}")["text"] for it in versions(peer, doc)]


@story
def restores(fleet):
    """All append, wipe, restore and put back, through kills, cuts and a removal. No saved line is beyond recall."""
    peers = ada, _, _, _, sam, tim = fleet.found()
    fleet.load, docs, saved, odd = 1, ["manual", "stores"], [], []
    for doc in docs:
        must(ada, path(doc), method="PUT")
    fleet.cleanup_passes(ada)

    def clerk(peer, rng):
        doc, kind, request = rng.choice(docs), rng.random(), {"id": new_id(peer)}
        status, answer = insist(peer, path(doc))
        if kind < 0.8:
            status, answer = insist(peer, path(doc) + "/append", {**request, "text": f"\n{request['id']}\n"})
            saved.extend([(peer, doc, request["id"])] * (status == 200))
        elif kind < 0.87:
            wipe = {**request, "base": answer["version"], "patches": [[0, len(answer["text"]), ""]]}
            status, answer = insist(peer, path(doc) + "/edits", wipe)
        else:
            request["version"] = rng.choice(versions(peer, doc)[:8])
            if kind < 0.93:
                status, answer = ask(peer, f"{path(doc)}/changes?from={request.pop('version')}")
                deletions = [it["deletion"] for it in answer["parts"] if it["deletion"]] if status == 200 else []
                if not deletions:
                    return
                request["deletion"] = rng.choice(deletions)
            status, answer = insist(peer, path(doc) + "/restore", request)
            while status >= 300 and answer["code"] == "unconfirmed" and "deletion" in request:
                request["replacing"] = rng.choice([answer["instead"], ""])
                status, answer = insist(peer, path(doc) + "/restore", request)
        if status >= 300 and answer["code"] not in ("base-too-old", "no-such-version"):
            odd.append(answer)

    with meanwhile(fleet, peers, clerk, pause=0.4):
        mishaps(fleet, peers, 4)
        fleet.split([sam, tim])
        fleet.sleep(1)
        if fleet.rng.random() < 0.6:
            fleet.remove(ada, [sam, tim])
            fleet.cleanup_passes(ada)
        fleet.heal()
        mishaps(fleet, peers, 3)
    fleet.heal()
    fleet.settle()
    claim(fleet, "D5", "odd-answers", odd, [])
    for peer in peers:
        for doc in docs:
            kept = texts(peer, doc)
            claim(fleet, "T1", "same-text", must(peer, path(doc))["text"], must(ada, path(doc))["text"])
            claim(fleet, "D5", "newest-is-the-text", kept[0], must(peer, path(doc))["text"])
            recalled = {line for text in kept for line in text.split()}
            own = [line for author, where, line in saved if (author, where) == (peer, doc)]
            claim(fleet, "D5", "line-beyond-recall", [line for line in own if line not in recalled], [])


@story
def restored_twice(fleet):
    """A member spoils every document. Two others, who are apart, both take all of them back to the moment before."""
    peers = ada, bo, _, di, sam, tim = fleet.found()
    rng, good = fleet.rng, {}
    for number in range(12):
        lines = [f"Step {line}: open valve {rng.randrange(100)} slowly.\n" for line in range(rng.randint(1, 9))]
        good[f"manual {number}"] = "".join(lines)[: rng.choice([-1, None])]
    for doc, text in good.items():
        must(ada, path(doc), method="PUT")
        append(ada, doc, text)
    fleet.settle()
    before = datetime.datetime.now().astimezone().isoformat()
    time.sleep(0.05)
    for doc, text in good.items():
        for _ in range(rng.randint(1, 3)):
            start, end = rng.choice([(0, len(text)), sorted(rng.choices(range(len(text) + 1), k=2))])
            junk = rng.choice(["", "", "oops", "x y\nz\n"])
            must(di, path(doc) + "/edits", {"id": new_id(di), "patches": [[start, end - start, junk]]})
            text = text[:start] + junk + text[end:]
    fleet.settle()
    fleet.split([sam, tim])
    for peer in bo, sam:
        peer.restart()
        must(peer, "/v1/restore", {"before": before, "apply": True})
        claim(fleet, "D5", "restored", {doc: must(peer, path(doc))["text"] for doc in good}, good)
    fleet.load = 1
    if rng.random() < 0.5:
        fleet.remove(ada, [sam, tim])
        fleet.cleanup_passes(ada)
    mishaps(fleet, peers, 2, network=False)
    fleet.heal()
    fleet.settle()
    fleet.sleep(2)
    fleet.settle()
    for peer in peers:
        flagged = Counter(it["doc"] for it in must(peer, "/v1/conflicts"))
        read = {doc: must(peer, path(doc))["text"] for doc in good}
        wrong = {doc: text for doc, text in read.items() if text != good[doc]}
        fleet.note("restored-twice", wrong=wrong, flagged=flagged)
        unnoticed = {doc: [text, good[doc]] for doc, text in wrong.items() if not flagged[doc]}
        claim(fleet, "D5", "doubled-unnoticed", unnoticed, {})


@story
def erasure(fleet):
    """A secret is deleted and its history erased, while a ship that has read it is away. No peer keeps it."""
    peers = ada, bo, _, di, sam, tim = fleet.found()
    rng, doc, secret, fleet.load = fleet.rng, "radio", "hunter2", 1
    fleet.create(doc, "Channel 16.\n", ada)
    append(rng.choice([di, sam]), doc, secret)
    fleet.until("it spreads", lambda: all(secret in must(it, path(doc))["text"] for it in peers))
    if rng.random() < 0.5:
        fleet.cleanup_passes(ada)
    di.back_up()
    fleet.split([sam, tim])
    append(tim, doc, "Channel 12.\n")
    must(ada, path(doc) + "/edits", {"id": new_id(ada), "patches": [[12, len(secret), ""]]})
    must(ada, path(doc) + "/versions", method="DELETE")
    mishaps(fleet, peers, 2, network=False)
    if rng.random() < 0.6:
        fleet.remove(bo, [sam, tim])
        fleet.cleanup_passes(bo)
    if rng.random() < 0.5:
        di.lose_disk("old")
        di.start()
    fleet.heal()
    mishaps(fleet, peers, 2, network=False)
    fleet.settle()
    append(bo, doc, "Channel 6.\n")
    fleet.settle()
    for peer in peers:
        claim(fleet, "D6", "secret-is-kept", [peer.name for it in texts(peer, doc) if secret in it], [])
