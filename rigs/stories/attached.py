"""Stories of attachments. No two uploads have the same bytes, so a hash says which one a file is."""

import random
import shutil
import urllib.parse
from pathlib import Path

from asides import answered, meanwhile, new_id, raw
from stories import claim, mishaps, story

SHARED = "manuals/shared.bin"


def file_path(name):
    return "/v1/files/" + urllib.parse.quote(name, safe="")


def listed(peer, where="/v1/files"):
    status, answer = peer.call(where)
    return answer["files"] if status == 200 else []


def peak_mib(peer):
    lines = Path(f"/proc/{peer.pid}/status").read_text().splitlines()
    return next(int(it.split()[1]) // 1024 for it in lines if it.startswith("VmHWM"))


class Uploads:
    def __init__(self, fleet):
        self.fleet, self.saved, self.elsewhere = fleet, {}, set()

    def put(self, peer, name, size, query=""):
        """Returns the status, and the hash if it was saved."""
        seed, disk = new_id(peer), peer.disk
        status, answer = answered(peer, file_path(name) + query, random.Random(seed).randbytes(size), "PUT")
        if status >= 300 or not status:
            return status, None
        self.saved[answer["hash"]] = {"peer": peer, "disk": disk, "seed": seed, "size": size, "path": name}
        return status, answer["hash"]

    def read(self, peer, file):
        """Whether it was served. What is served must be right."""
        status, got = raw(peer, f"{file_path(file['path'])}?hash={file['hash']}")
        if status == 200 and (upload := self.saved.get(file["hash"])):
            is_right = got == random.Random(upload["seed"]).randbytes(upload["size"])
            claim(self.fleet, "J3", "wrong-bytes", is_right or [peer.name, file])
        return status == 200

    def step(self, peer, rng):
        files, kind = listed(peer), rng.random()
        self.elsewhere.update(it["hash"] for it in files if it.get("reach") == "another-site")
        file, size = rng.choice(files or [None]), int(2 ** rng.uniform(6, 18))
        if kind < 0.25 or not file:
            self.put(peer, f"{rng.choice(['ice', 'manuals'])}/{new_id(peer)}.bin", size)
        elif kind < 0.35:
            self.put(peer, file["path"], size, f"?replaces={file['hash']}")
        elif kind < 0.4:
            raw(peer, file_path(file["path"]) + "/rename", {"to": f"ice/{new_id(peer)}.bin", "hash": file["hash"]})
        elif kind < 0.45:
            raw(peer, f"{file_path(file['path'])}?hash={file['hash']}", method="DELETE")
        elif kind < 0.48 and (trash := listed(peer, "/v1/file-trash")):
            raw(peer, f"/v1/file-trash/{rng.choice(trash)['id']}/restore", {"to": f"ice/{new_id(peer)}.bin"})
        elif 0.48 <= kind < 0.5:
            raw(peer, "/v1/folders/manuals/rename", {"id": new_id(peer), "to": f"parts/{new_id(peer)}"})
        else:
            self.read(peer, file)

    def judge(self, peers):
        fleet = self.fleet

        def is_owed(hash):
            return self.saved[hash]["disk"] == self.saved[hash]["peer"].disk or hash in self.elsewhere

        def known(peer):
            return {it["hash"]: it for it in listed(peer, "/v1/file-trash") + listed(peer)}

        def names(peer):
            return sorted([it["path"], it["hash"]] for it in listed(peer))

        def faults():
            owed, first = set(filter(is_owed, self.saved)), names(peers[0])
            for peer in peers:
                files = known(peer)
                for hash in sorted(owed - files.keys()):
                    upload = self.saved[hash]
                    promise = "J1" if upload["disk"] == upload["peer"].disk else "J5"
                    yield promise, "unlisted", [peer.name, upload["seed"], upload["path"], hash]
                for hash in sorted(owed & files.keys()):
                    if not files[hash]["here"]:
                        yield "J2", "not-here", [peer.name, files[hash]]
                if (own := names(peer)) != first:
                    yield "J2", "lists-differ", [peer.name, [it for it in own + first if (it in own) != (it in first)]]

        fleet.settle()
        fleet.soon(lambda: not any(faults()), 40, every=1)
        found = list(faults())
        for promise, what in ("J1", "unlisted"), ("J5", "unlisted"), ("J2", "not-here"), ("J2", "lists-differ"):
            claim(fleet, promise, what, [it[2] for it in found if it[:2] == (promise, what)], [])
        for peer in peers:
            here = [it for it in known(peer).values() if it["here"]]
            unread = [it for it in here if not self.read(peer, it)]
            fleet.soon(lambda peer=peer, unread=unread: all(self.read(peer, it) for it in unread), 5, every=1)
            claim(fleet, "J3", "stays-damaged", [[peer.name, it] for it in unread if not self.read(peer, it)], [])
            peer.note("peak-memory", mib=peak_mib(peer), files=len(here))


@story
def files_in_a_storm(fleet):
    """All add, replace, rename and delete files, while a ship is away and disks are put back, emptied and harmed."""
    peers = ada, bo, cy, di, sam, tim = fleet.found()
    uploads, rng, fleet.load = Uploads(fleet), fleet.rng, 1
    with meanwhile(fleet, peers, uploads.step, pause=0.25):
        mishaps(fleet, peers, 2)
        fleet.heal()
        di.back_up()
        fleet.split([sam, tim])
        if rng.random() < 0.5:
            fleet.remove(ada, [sam, tim])
            fleet.cleanup_passes(ada)
        mishaps(fleet, peers, 3, network=False)
        di.lose_disk("old")
        di.start()
        fleet.heal()
        mishaps(fleet, peers, 2)
        fleet.heal()
    uploads.judge(peers)
    with meanwhile(fleet, peers, uploads.step, pause=0.25):
        fleet.load = 1
        fleet.sleep(1)
        (emptied := rng.choice([cy, di, sam])).lose_disk("empty")
        if rng.random() < 0.5:
            shutil.rmtree(emptied.dir / "attachments")
        emptied.start()
        mishaps(fleet, peers, 2)
        fleet.heal()
    uploads.judge(peers)
    bo.stop()
    for file in rng.sample([it for it in (bo.dir / "attachments").rglob("*") if it.is_file() and it.stat().st_size], 8):
        data = bytearray(file.read_bytes())
        data[rng.randrange(len(data))] ^= 1
        file.chmod(0o600)
        file.write_bytes(data)
        bo.note("file-harmed", file=file.name)
    bo.start()
    uploads.judge(peers)


@story
def files_replaced_apart(fleet):
    """Ship and shore replace one file. Then a large one crosses through kills, with text going on beside it."""
    peers = ada, bo, _, di, sam, tim = fleet.found()
    uploads = Uploads(fleet)
    _, first = uploads.put(ada, SHARED, 50_000)
    uploads.judge(peers)
    claim(fleet, "J4", "path-taken-unasked", uploads.put(di, SHARED, 100)[0], 409)
    again = answered(di, file_path(SHARED), random.Random(uploads.saved[first]["seed"]).randbytes(50_000), "PUT")
    claim(fleet, "J4", "same-bytes-again", [again[1].get("hash"), len(listed(di))], [first, 1])
    fleet.load = 3
    fleet.split([sam, tim])
    rivals = [uploads.put(it, SHARED, 200_000, f"?replaces={first}")[1] for it in (sam, bo)]
    mishaps(fleet, peers, 2, network=False)
    fleet.heal()
    uploads.judge(peers)
    claim(fleet, "J4", "both-stay", sorted(it["hash"] for it in listed(tim)), sorted(rivals))
    fleet.load, before = 3, {it: peak_mib(it) for it in peers}
    uploads.put(ada, "manuals/large.bin", 24 << 20)
    fleet.probe(peers, minutes=2)
    claim(fleet, "J6", "text-goes-first", [it["here"] for it in listed(sam) if it["size"] > 1 << 20], [False])
    grown = [[it.name, before[it], peak_mib(it)] for it in peers if peak_mib(it) > before[it] + 16]
    claim(fleet, "J6", "memory", grown, [])
    mishaps(fleet, peers, 4)
    fleet.heal()
    uploads.judge(peers)


@story
def files_on_request(fleet):
    """A metered ship gets only the file that one laptop asks for, once, though that laptop is killed on the way."""
    ada, _, _ = shore = fleet.found("ada:A bo:B cy:C")
    sam, tim = ship = [fleet.admit(it, "V", ada, metered=True) for it in ("sam", "tim")]
    uploads, size, fleet.load = Uploads(fleet), 6 << 20, 1
    hashes = [uploads.put(ada, name, size)[1] for name in (SHARED, "manuals/unasked.bin")]
    fleet.until("the ship lists them", lambda: all(len(listed(it)) == 2 for it in ship))
    mishaps(fleet, shore + ship, 2, network=False)
    fleet.until("the ship lists them", lambda: all(len(listed(it)) == 2 for it in ship))
    claim(fleet, "J7", "unasked", [file["received"] for it in ship for file in listed(it)], [0] * 4)
    before = fleet.tell_relay("count")["down"]["V"]
    answered(asker := fleet.rng.choice(ship), file_path(SHARED) + "/fetch", b"")
    fleet.until("it is half way", lambda: any(it["received"] > size / 2 for it in listed(asker)))
    asker.restart()

    def have_it():
        return all([file["hash"] for file in listed(it) if file["here"]] == hashes[:1] for it in (sam, tim))

    claim(fleet, "J7", "asked-for", fleet.soon(have_it, 40))
    crossed = (fleet.tell_relay("count")["down"]["V"] - before) / size
    fleet.note("crossed", times=crossed)
    claim(fleet, "J7", "crosses-once", crossed < 1.4 or crossed)
