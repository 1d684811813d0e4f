"""Stories of renaming, deleting and restoring."""

import urllib.parse
from collections import Counter

from asides import ask, insist, meanwhile, must, new_id
from fleet import path
from stories import claim, mishaps, story

FOLDERS = ["deck", "hold", "mast"]
NAMES = [f"{folder}/{stem}.md" for folder in FOLDERS for stem in ("plan", "route", "stores", "watch")]


def rename(peer, doc, to):
    return must(peer, path(doc) + "/rename", {"id": new_id(peer), "to": to})


def append(peer, doc, text):
    return must(peer, path(doc) + "/append", {"id": new_id(peer), "text": text})


def in_trash(doc):
    return "/v1/trash/" + urllib.parse.quote(doc, safe="")


def shelves(peer):
    """The list and the trash, each as pairs of identity and name."""
    return [sorted([it["identity"], it["name"]] for it in must(peer, where)) for where in ("/v1/docs", "/v1/trash")]


@story
def renames(fleet):
    """All create, write, rename, move, delete and restore under a few names, through kills, cuts and a removal."""
    peers = ada, _, _, _, sam, tim = fleet.found()
    fleet.load, created, saved, odd = 1, set(), {}, []

    def clerk(peer, rng):
        live, trash = ([identity for identity, name in it if name[:4] in FOLDERS] for it in shelves(peer))
        kind, request = rng.random(), {"id": new_id(peer)}
        if kind < 0.07 or not live:
            status, answer = insist(peer, path(rng.choice(NAMES)), method="PUT")
            created.update([answer["identity"]] if status < 300 else [])
        elif kind < 0.6:
            doc = rng.choice(live)
            status, answer = insist(peer, path(doc) + "/append", {**request, "text": request["id"] + "\n"})
            saved.update({request["id"]: doc} if status == 200 else {})
        elif kind < 0.77:
            status, answer = insist(peer, path(rng.choice(live)) + "/rename", {**request, "to": rng.choice(NAMES)})
        elif kind < 0.82:
            folder, to = rng.sample(FOLDERS, 2)
            status, answer = insist(peer, f"/v1/folders/{folder}/rename", {**request, "to": to})
        elif kind < 0.92 or not trash:
            status, answer = ask(peer, path(rng.choice(live)), method="DELETE")
        else:
            status, answer = insist(peer, in_trash(rng.choice(trash)) + "/restore", request)
        if status >= 300 and answer["code"] not in ("name-taken", "no-such-document", "stopping"):
            odd.append(answer)

    with meanwhile(fleet, peers, clerk):
        mishaps(fleet, peers, 5)
        fleet.split([sam, tim])
        fleet.sleep(1)
        if fleet.rng.random() < 0.6:
            fleet.remove(ada, [sam, tim])
            fleet.cleanup_passes(ada)
        fleet.heal()
        mishaps(fleet, peers, 4)
    fleet.heal()
    peers.append(fleet.add("nia", "N", ada))
    fleet.settle()
    claim(fleet, "D1", "odd-answers", odd, [])
    for peer in peers:
        live, trash = shelves(peer)
        places = Counter(identity for identity, _ in live + trash)
        claim(fleet, "D2", "listed-or-in-the-trash", [it for it in created if places[it] != 1], [])
        claim(fleet, "D3", "same-names", [live, trash], shelves(ada))
        claim(fleet, "D3", "same-collisions", must(peer, "/v1/collisions"), must(ada, "/v1/collisions"))
        claim(fleet, "T7", "name-leads-to-it", [[must(peer, path(name))["identity"], name] for _, name in live], live)
        found = Counter((line, doc) for doc in created for line in must(peer, path(doc))["text"].split())
        claim(fleet, "D1", "line-lost", list(Counter(saved.items()) - found), [])
        claim(fleet, "D1", "line-doubled-or-astray", list(found - Counter(saved.items())), [])


@story
def crossed_renames(fleet):
    """Each row of the manual's table of renames that cross, and a trash that is emptied while a member edits at sea."""
    peers = ada, bo, _, di, sam, tim = fleet.found()
    fleet.load, is_removed, docs = 1, fleet.rng.random() < 0.5, {}
    for name in "twice", "kept", "one", "other", "edited", "reused", "emptied", "gone":
        docs[name] = must(ada, path(name), method="PUT")["identity"]
        append(ada, name, f"{name}\n")
    fleet.cleanup_passes(ada)
    fleet.split([sam, tim])
    for name, to in ("twice", "ashore"), ("one", "same"), ("reused", "archive"):
        rename(di, name, to)
    for name in "kept", "edited", "emptied", "gone":
        must(bo, path(name), method="DELETE")
    for name in "emptied", "gone":
        must(bo, in_trash(name), method="DELETE")
    claim(fleet, "D2", "only-operators-empty", insist(di, "/v1/trash", method="DELETE")[0], 403)
    docs["new"] = must(di, path("reused"), method="PUT")["identity"]
    append(di, "reused", "new\n")
    for name, to in ("twice", "aboard"), ("kept", "wanted"), ("other", "same"):
        rename(sam, name, to)
    sam.restart()
    claim(fleet, "D1", "rename-outlasts-a-kill", must(sam, path(docs["other"]))["name"], "same")
    for name in "edited", "reused", "emptied":
        append(tim, name, "at sea\n")
    if is_removed:
        fleet.remove(ada, [sam, tim])
        fleet.cleanup_passes(ada)
    mishaps(fleet, peers, 3, network=False)
    fleet.heal()
    mishaps(fleet, peers, 2)
    fleet.heal()
    peers.append(fleet.add("nia", "N", ada))
    fleet.settle()
    fleet.soon(lambda: not any(must(it, path(docs["gone"]))["text"] for it in peers))
    for peer in peers:
        read = {name: must(peer, path(identity)) for name, identity in docs.items()}
        names, texts = ({name: it[key] for name, it in read.items()} for key in ("name", "text"))
        live, trash = map(dict, shelves(peer))
        emptied = texts.pop("emptied")
        expected = {name: f"{name}\n" + "at sea\n" * (name in ("edited", "reused")) for name in texts}
        claim(fleet, "D1", "texts", texts, {**expected, "gone": ""})
        claim(fleet, "D1", "name-used-again", [names["reused"], names["new"]], ["archive", "reused"])
        claim(fleet, "D2", "edit-saves-the-text", emptied in ["emptied\nat sea\n"] + ["at sea\n"] * is_removed)
        claim(fleet, "D2", "listed", [docs[it] in live | trash for it in ("emptied", "gone")], [True, False])
        claim(fleet, "D3", "same-names", shelves(peer), shelves(ada))
        claim(fleet, "D3", "two-names", names["twice"] in ("ashore", "aboard"))
        claim(fleet, "D3", "deleted-and-renamed", names["kept"], "wanted")
        claim(fleet, "D3", "one-name", sorted([names["one"], names["other"]]), ["same", "same (2)"])
        claim(fleet, "D3", "deleted-and-edited", docs["edited"] in trash)
        kinds = sorted({it["kind"] for it in must(peer, "/v1/collisions")})
        claim(fleet, "D3", "told", kinds, ["edited-in-trash", "renamed-twice", "same-name", "trashed-and-kept"])
