"""Stories of a camp that has no link, and syncs by parcel."""

import base64

from asides import answered, must, raw
from attached import Uploads, file_path, listed
from fleet import DOCS
from stories import claim, mishaps, prose, state, story, text_of, write

UNPACK = "/v1/parcels/unpack"


class Courier:
    def __init__(self, fleet, base, camp):
        self.fleet, self.base, self.camp, self.carried = fleet, base, camp, []

    def pack(self, by, site):
        limit, is_text = self.fleet.rng.choice([None, 4000, 30_000]), self.fleet.rng.random() < 0.3
        status, answer = answered(by, "/v1/parcels/pack", {"site": site, "max_bytes": limit, "text": is_text})
        claim(self.fleet, "B1", "pack-refused", status == 200 or answer)
        files = [base64.b64decode(it["base64"]) for it in answer.get("files", [])]
        claim(self.fleet, "B5", "over-max", [len(it) for it in files if limit and len(it) > limit], [])
        claim(self.fleet, "B2", "in-the-clear", any(DOCS[1].encode() in it for it in files), False)
        return files

    def unpack(self, peer, file):
        """The record has the sites in contact meanwhile, since news does cross."""
        self.fleet.note("net", t0=self.fleet.now(), blocked=[])
        reply = answered(peer, UNPACK, file)
        self.fleet.block(self.fleet.blocked)
        return reply

    def carry(self, senders, takers, is_careless=False):
        rng, taker = self.fleet.rng, self.fleet.rng.choice(takers)
        files = self.pack(rng.choice(senders), taker.site)
        self.carried += [(takers, it) for it in files]
        if is_careless:
            older = [it for to, it in self.carried if to == takers]
            files = [it for it in files if rng.random() < 0.6] + rng.sample(older, min(3, len(older)))
            rng.shuffle(files)
        for file in files:
            if is_careless and rng.random() < 0.3:
                status = self.unpack(taker, file[: rng.randrange(len(file) * 3 // 4)])[0]
                claim(self.fleet, "B2", "cut-short", status in (400, 422) or status)
            status, answer = self.unpack(taker, file)
            claim(self.fleet, "B1", "unpack-refused", status == 200 or answer)
            if is_careless and rng.random() < 0.15:
                taker.restart()

    def exchange(self, is_careless=False):
        for senders, takers in (self.camp, self.base), (self.base, self.camp):
            self.carry(senders, takers, is_careless)
            self.fleet.sleep(1)

    def brings(self, condition, exchanges):
        """Whether careful exchanges bring this about."""
        for _ in range(exchanges):
            self.exchange()
            if self.fleet.soon(condition, 1):
                return True
        return False

    def brings_in_step(self, peers):
        self.fleet.load = 0
        self.fleet.until("all is answered", lambda: not any(it.unanswered for it in peers))

        def is_in_step():
            texts = [{text_of(it, doc) for it in peers} for doc in DOCS]
            return all(len(it) == 1 and None not in it for it in texts)

        claim(self.fleet, "B1", "in-step", self.brings(is_in_step, 4))
        self.fleet.load = 2


def camp_leaves(fleet):
    peers = fleet.found("ada:A bo:B cy:C di:A sam:V tim:V")
    fleet.cleanup_passes(peers[0])
    fleet.load = 2
    fleet.split(peers[4:])
    return peers, Courier(fleet, [peers[0], peers[3]], peers[4:])


@story
def by_parcel(fleet):
    """Parcels are lost, repeated, reordered and cut short, among kills. In the end they cross a link that comes up."""
    peers, courier = camp_leaves(fleet)
    ada, bo, _, _, sam, _ = peers
    for _ in range(4):
        courier.exchange(is_careless=True)
        mishaps(fleet, peers, 1, network=False)
    claim(fleet, "B2", "another-site", raw(bo, UNPACK, courier.pack(sam, "A")[0])[0], 422)
    courier.brings_in_step(peers)
    mark = must(ada, "/v1/status")["checkpoint"]
    claim(fleet, "B3", "cleanup-goes-on", courier.brings(lambda: must(ada, "/v1/status")["stable"] >= mark, 4))
    uploads = Uploads(fleet)
    uploads.put(ada, "manuals/parts.bin", 100_000)
    claim(fleet, "B5", "file-listed", courier.brings(lambda: listed(sam), 2))
    answered(sam, file_path("manuals/parts.bin") + "/fetch", b"")
    claim(fleet, "B5", "file-comes", courier.brings(lambda: any(uploads.read(sam, it) for it in listed(sam)), 3))
    late = courier.pack(sam, "A")
    fleet.heal()
    for file in late:
        courier.unpack(ada, file)
    courier.exchange(is_careless=True)


@story
def removed_by_parcel(fleet):
    """The camp is removed, cleanup passes it, and it returns with no link."""
    peers, courier = camp_leaves(fleet)
    courier.exchange(is_careless=True)
    fleet.remove(peers[0], courier.camp)
    fleet.cleanup_passes(peers[0])
    mishaps(fleet, peers, 1, network=False)
    fleet.until("the shore is confirmed", lambda: all((it.status() or {}).get("confirmed") for it in peers[:4]))
    courier.exchange()
    claim(fleet, "B4", "is-told", fleet.soon(lambda: all(state(it) != "member" for it in courier.camp), 2))
    courier.exchange()
    fleet.sleep(1)
    mark = fleet.fresh(1, keep=True)
    courier.camp[0].edit(DOCS[0], lambda text: [[0, 0, mark]])
    fleet.until("the camp has it", lambda: all(it.shows(DOCS[0], mark) for it in courier.camp))

    def is_back():
        return all(state(it) == "member" for it in courier.camp)

    claim(fleet, "B4", "returns", courier.brings(is_back, 1))
    claim(fleet, "B4", "edits-come-home", fleet.soon(lambda: peers[1].shows(DOCS[0], mark), 2))
    claim(fleet, "B4", "returns-at-all", is_back() or courier.brings(is_back, 5))
    courier.brings_in_step(peers)


@story
def parcels_and_lost_disks(fleet):
    """The laptop that unpacks is put back from a backup or emptied, at either end, and the old parcels come again."""
    peers, courier = camp_leaves(fleet)
    victim = fleet.rng.choice(peers[3:])
    courier.exchange()
    victim.back_up()
    for _ in range(2):
        courier.exchange(is_careless=True)
    victim.lose_disk("old" if victim.site == "V" else fleet.rng.choice(["old", "empty"]))
    victim.start()
    fleet.until("it has its fleet again", lambda: state(victim) == "member")
    for _ in range(2):
        courier.exchange(is_careless=True)
    courier.carry([victim], courier.base if victim.site == "V" else courier.camp)
    courier.brings_in_step(peers)


@story
def parcel_beside_a_sleeper(fleet):
    """One laptop unpacks while its shipmate sleeps, with a paste on its way there. No further parcel comes."""
    peers, courier = camp_leaves(fleet)
    ada, _, _, _, sam, tim = peers
    for turn in range(6):
        sleeper, taker = fleet.rng.sample([sam, tim], 2)
        marks = [fleet.fresh(1, keep=True) for _ in DOCS]
        for doc, mark in zip(DOCS, marks, strict=True):
            ada.edit(doc, lambda text, mark=mark: [[0, 0, mark]])
        files = courier.pack(ada, "V")
        sleeper.pause()
        fleet.sleep(fleet.rng.choice([0, 0.1, 0.3]))
        if turn % 2:
            write(taker, f"paste-{turn}.txt", prose(fleet.rng, 1 << 20))
        for file in files:
            courier.unpack(taker, file)
        fleet.sleep(fleet.rng.choice([0.1, 0.3]))
        sleeper.resume()

        def has_come(sleeper=sleeper, marks=marks):
            return all(map(sleeper.shows, DOCS, marks))

        claim(fleet, "B1", "passed-on", fleet.soon(has_come, 5))
