"""Small records, each with one thing wrong. `rigs/promises/planted/catch` does the same with real bugs."""

from .. import judge
from ..facts import Facts
from ..record import Record
from ..verdict import Verdict

SITES = {"a": "north", "b": "north", "c": "south", "d": "ship"}
LOST = "S1/own-edit-vanished"
VANISHED = "S4/vanished"
MISPLACED = "T3/between-neighbours"
CIRCLE = "T3/no-one-order"


def report(id, outcome, text, **more):
    usual = {"doc": "log.md", "provisional": False, "author": None, "position": None, "stretches": []}
    return {"id": id, "outcome": outcome, "text": text, **usual, **more}


class Story:
    """All in one document. Each step gives a new story."""

    def __init__(self, events=()):
        self.events, self.now = events, len(events) - 0.5

    def then(self, kind, peer=None, **fields):
        event = {"kind": kind, "t0": self.now, "t": len(self.events), "peer": peer, "doc": "log.md"}
        return Story([*self.events, event | fields])

    def sends(self, peer, id, insert, deletes=""):
        """The new text is in brackets, between its neighbours."""
        left, text, right = (insert or "[]").replace("]", "[").split("[")
        inserts, request = [{"left": left, "text": text, "right": right}] * bool(text), {"base": "v"}
        return self.then("edit", peer, id=id, request=request, inserts=inserts, ins=text, dels=deletes, valid=True)

    def saves(self, peer, id, insert, deletes=""):
        return self.sends(peer, id, insert, deletes).then("reply", id=id, status=200, body={"ids": "1:1:1"})

    def shows(self, peers, text, kind="read", **more):
        body = {"text": text, "version": text, "confirmed": True, "markers": 0, "fresh": True, **more}
        return self.then(kind, peers[0], body=body).shows(peers[1:], text, kind, **more) if peers else self

    def follows(self, peer, text, **more):
        return self.shows(peer, text, "socket", type="text", **more)

    def changes(self, peer, patch, id=None):
        return self.then("socket", peer, body={"type": "change", "version": self.now, "patches": [patch], "id": id})

    def finds(self, peer, query, *hit, damaged=()):
        """`hit` is the position, with what stands before and after."""
        hits = [dict(zip(("position", "before", "after"), hit, strict=False), text=query)]
        found = [{"name": "log.md", "named": False, "matches": 1, "hits": hits}] * bool(hit)
        return self.then("search", peer, query=query, body=found, damaged=list(damaged))

    def tells(self, peer, shown, reach="this-peer"):
        return self.then("reach", peer, id="e0", body={"shown": shown, "reach": reach})

    def has_read(self, peer, checkpoint, **more):
        usual = {"state": "member", "confirmed": True, "epoch": 1, "problem": None, "damaged": []}
        counts = dict.fromkeys(["stranded", "reports", "losses", "reorderings"], 0)
        ledger = dict.fromkeys(["checkpoint", "held", "stable"], checkpoint)
        return self.then("status", peer, body=usual | counts | ledger | more)

    def owns_up(self, peer):
        return self.has_read(peer, 0, losses=1, confirmed=False)

    def is_damaged(self, peer, hit=""):
        return self.then("harm", peer, hit=hit, several=True)

    def loses_disk(self, peer):
        return self.then("disk", peer, how="empty", back_to=0).then("start", peer)

    def lists(self, peer, *reports):
        return self.then("reports", peer, whole=True, body={"new": list(reports), "gone": []})

    def reports(self, peer, *fields, **more):
        return self.lists(peer, report(*fields, **more))

    def cuts_off(self, peers):
        return self.then("net", blocked=[[a, b] for a in SITES for b in SITES if (a in peers) != (b in peers)])

    def has_epoch(self, event, peer, by="a"):
        entry = {"epoch": 9, "event": event, "names": [peer], "by": by, "reason": "why"}
        return self.then("fleet", "a", body={"history": [entry]})

    def asks(self, what, peer, kind="ask"):
        return self.then(kind, "a", what=what, body={"names": [peer], "reason": "why"}, status=200)

    def settles(self):
        return self.then("last-look")

    def breaks(self, *promises):
        breaches = judge(self.events)["breaches"]
        assert {f"{it['promise']}/{it['tag']}" for it in breaches} == set(promises), breaches

    def is_broken_by(self, rule):
        verdict = Verdict(True)
        rule(Facts(Record(self.events), Verdict(True)), verdict)
        return bool(verdict.breaches())


FOUNDED = Story().then("run", scale=20, strict=False)
for name, site in SITES.items():
    FOUNDED = FOUNDED.then("peer", name, site=site, operator=True)
ABC = FOUNDED.saves("a", "e0", "[abc]")
