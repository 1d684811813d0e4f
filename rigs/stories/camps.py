"""Stories of peers that hold only some folders. The load names documents by identity, so it follows their moves."""

import contextlib
import signal
import threading

from asides import ask, insist, meanwhile, must, new_id
from fleet import path
from stories import claim, harm, is_member, mishaps, story, used, wreck

FOLDERS = ["ice", "crew", "fuel", "/"]
NAMES = ["ice/holes.md", "crew/watch.md", "fuel/drums.md"]


def found(fleet, layout="ada:A bo:B cy:C", voters=3):
    """Returns the bases, which hold everything, and then a camp and a ship's two laptops, which choose."""
    fleet.busy += [name + "\x1f0" for name in NAMES]
    bases = fleet.found(layout, voters)
    for doc in fleet.busy[-len(NAMES) :]:
        fleet.create(doc, fleet.fresh(fleet.length), bases[0])
    fleet.cleanup_passes(bases[0])
    fleet.note("spread")
    places = ("di", "D"), ("sam", "V"), ("tim", "V")
    return bases, [fleet.admit(*place, bases[0], folders=fleet.rng.sample(FOLDERS, 2)) for place in places]


def choose(peer, chosen):
    began = peer.fleet.now()
    must(peer, "/v1/folders", {"chosen": chosen}, "PUT")
    peer.note("choice", t0=began, chosen=chosen)


def draw(rng):
    return None if rng.random() < 0.1 else rng.sample(FOLDERS, rng.randint(1, 3))


@contextlib.contextmanager
def shuffling(fleet, bases, camps):
    """Camps add and drop folders, and anyone moves documents between them. Whoever holds the lock stops the choices."""
    lock, odd = threading.Lock(), []

    def chooser(peer, rng):
        with lock:
            choose(peer, draw(rng))

    def mover(peer, rng):
        name = rng.choice(NAMES)
        doc, to = name + "\x1f0", (rng.choice(FOLDERS) + "/" + name.partition("/")[2]).lstrip("/")
        peer.note("move", doc=doc, to=to)
        status, answer = insist(peer, path(doc) + "/rename", {"id": new_id(peer), "to": to})
        odd.extend([answer] if status >= 300 and answer["code"] != "not-held" else [])

    minute = 60 / fleet.scale
    with meanwhile(fleet, camps, chooser, pause=3 * minute), meanwhile(fleet, bases + camps, mover, pause=8 * minute):
        yield lock
    claim(fleet, "D1", "odd-answers", odd, [])


def dropped(peer, folder):
    status, answer = peer.call("/v1/folders")
    return status == 200 and all(it["state"] == "not-held" for it in answer["folders"] if it["name"] == folder)


def come_to_rest(fleet, bases, camps):
    """In the end the camp has let go of all that it has not chosen, and no such peer votes."""
    fleet.heal()
    choose(camps[0], FOLDERS[:1])
    fleet.settle()
    claim(fleet, "H2", "leaves-the-disk", fleet.soon(lambda: all(dropped(camps[0], it) for it in FOLDERS[1:])))
    claim(fleet, "H4", "a-camp-votes", camps[0].name in bases[0].roster()["council"]["voters"], False)


@story
def camps(fleet):
    """Folders are joined, dropped and moved between, through kills, cuts, removals and returns."""
    bases, camps = found(fleet, voters=fleet.rng.choice([0, 3]))
    with shuffling(fleet, bases, camps):
        for _ in range(2):
            mishaps(fleet, bases + camps, 3)
            away = fleet.rng.choice([camps[:1], camps[1:], camps[2:]])
            fleet.split(away)
            fleet.sleep(2)
            fleet.remove(bases[0], away)
            fleet.cleanup_passes(bases[0])
            fleet.heal()
            fleet.until("they are back", lambda: all(is_member(bases[0], it) for it in camps))
            fleet.sleep(3)
    come_to_rest(fleet, bases, camps)


@story
def folder_added_at_sea(fleet):
    """A camp adds a folder with no link. It claims to show none of it, and its own folder works as before."""
    (ada, _, _), (di, _, _) = found(fleet)
    docs = ["ice/notes.md", "fuel/notes.md"]
    choose(di, ["ice", "fuel"])
    for doc in docs:
        must(ada, path(doc), method="PUT")
    fleet.until("it has both", lambda: all(di.call(path(doc))[0] == 200 for doc in docs))
    choose(di, ["ice"])
    fleet.until("it drops one", lambda: dropped(di, "fuel"))
    ids = {doc: must(ada, path(doc) + "/append", {"id": new_id(ada), "text": "x"})["ids"] for doc in docs}
    fleet.cleanup_passes(ada)
    must(di, path("ice/notes.md"))
    fleet.split([di])
    choose(di, ["ice", "fuel"])
    shown = [di.call(f"{path(doc)}/reach?ids={ids[doc]}")[1].get("shown", False) for doc in ids]
    claim(fleet, "A5", "shown-though-not-held", shown, [True, False])
    renaming = ask(di, path("ice/notes.md") + "/rename", {"id": new_id(di), "to": "ice/old.md"})
    claim(fleet, "D1", "rename-beside-a-missing-folder", renaming[0], 200)


@story
def damaged_camps(fleet):
    """The same, while the camps' disks are harmed, and one of them is wrecked, emptied or put back from a backup."""
    bases, camps = found(fleet)
    rng, victim = fleet.rng, fleet.rng.choice(camps)
    backed_up = victim.status()["folders"]
    victim.back_up()
    with shuffling(fleet, bases, camps) as lock:
        for peer in rng.choices(camps, k=3):
            fleet.split([peer] * (rng.random() < 0.5))
            fleet.sleep(2)
            peer.stop(rng.choice([signal.SIGTERM, signal.SIGKILL]))
            place = used(fleet, peer, ["first-log", "second-log", "blobs.redb"])
            harm(fleet, peer, *place, rng.choice(["bit", "sector"]))
            peer.start()
        how = rng.choice(["damaged", "empty", "old"])
        with lock:
            if how == "damaged":
                typed = [it[2] for _, request, _ in victim.saved[-40:] for it in request.get("patches", ())]
                wreck(fleet, victim, [it for it in typed if len(it) > 2][:1])
            else:
                victim.lose_disk(how)
                if how == "old":
                    victim.note("choice", t0=fleet.now(), chosen=backed_up)
                victim.start()
        fleet.sleep(1)
        fleet.heal()
        fleet.sleep(4)
    come_to_rest(fleet, bases, camps)


@story
def camps_and_a_write_off(fleet):
    """The same, while the only voter cuts edits that nobody else has, and is then damaged."""
    (ada, bo), camps = found(fleet, "ada:A bo:B", voters=1)
    with shuffling(fleet, [bo], camps):
        fleet.sleep(4)
        fleet.split([ada])
        mark = fleet.fresh(6, keep=True)
        ada.edit(fleet.rng.choice(fleet.busy), lambda text: [[len(text) // 2, 0, mark]], tries=1)
        fleet.sleep(3)
        wreck(fleet, ada, [mark])
        fleet.sleep(1)
        fleet.heal()
        fleet.soon(lambda: any(it["event"] == "lost" for it in (bo.roster() or {"history": []})["history"]), 10)
        fleet.sleep(4)
    come_to_rest(fleet, [ada, bo], camps)
