"""A peer never forgets. Once it has saved or shown any part of an edit, all its later answers have that edit's inserts,
unless somebody deleted them, and lack what it deleted. Only a lost disk lets it off, until it says `confirmed`. Since
the last texts are all the same, this also shows that every edit reached every member.
"""

from collections import defaultdict
from collections.abc import Iterable
from heapq import merge

from ..facts import Edit, Facts, View
from ..record import NEVER, Json
from ..verdict import Verdict


class Memory:
    """When a peer first vouched for each thing, on its present disk. Characters are kept by document."""

    def __init__(self) -> None:
        self.holds: dict[Edit, float] = {}
        self.ever_held: set[Edit] = set()
        self.standing: dict[str, dict[str, float]] = defaultdict(dict)
        self.gone: dict[str, float] = {}
        self.absent: dict[str, float] = {}  # Deleted and not shown, but perhaps only withdrawn.
        self.left_a_socket: dict[str, float] = {}  # 0 for one that was perhaps only withdrawn.
        self.started = NEVER
        # What every other peer had held when this one started, and whether they have all kept their disks since.
        self.owed: dict[str, dict[str, bool]] = {}


def check(facts: Facts, verdict: Verdict) -> None:
    replay, record = Replay(facts, verdict), facts.record
    steps = {"start": replay.start, "disk": replay.forget, "reach": replay.reach, "search": replay.search}
    saves = sorted(((it.saved, it) for it in facts.edits.values() if it.ids), key=lambda it: it[0])
    events = ((it["t"], it) for it in record.events if it["kind"] in steps)
    for time, it in merge(saves, ((it.t, it) for it in facts.views), events, key=lambda it: it[0]):
        if isinstance(it, Edit):
            replay.vouch(it.peer, it, time)
        elif isinstance(it, View):
            replay.look_at(it)
        elif isinstance(it, dict):
            steps[it["kind"]](it)


class Replay:
    def __init__(self, facts: Facts, verdict: Verdict) -> None:
        self.facts, self.verdict = facts, verdict
        self.peers: dict[str, Memory] = defaultdict(Memory)

    def others(self, peer: str) -> list[Memory]:
        return [it for who, it in self.peers.items() if who != peer and it.started < NEVER]

    def start(self, event: Json) -> None:
        memory, others = self.peers[event["peer"]], self.others(event["peer"])
        memory.started, memory.owed = event["t"], defaultdict(dict)
        for edit in set.intersection(*(it.ever_held for it in others)) if others else ():
            # The others may have shown a reported edit from an old copy, which they cannot pass on.
            if edit not in memory.holds and not edit.outcomes:
                memory.owed[edit.doc] |= dict.fromkeys(edit.ins, all(edit in it.holds for it in others))

    def forget(self, event: Json) -> None:
        peer, back_to = event["peer"], event["back_to"]
        old, others = self.peers[peer], self.others(peer)
        for edit in self.facts.edits.values():
            if edit.peer == peer and edit.t < event["t"]:
                edit.is_orphan |= not (others and all(edit in it.holds for it in others))
        new = self.peers[peer] = Memory()
        new.started, new.ever_held = old.started, old.ever_held
        new.gone = {character: time for character, time in old.gone.items() if time < back_to}
        for edit, time in old.holds.items():
            if time < back_to:
                self.vouch(peer, edit, time)
        for memory in others:  # It may be the one that another catches up with.
            memory.owed = {doc: dict.fromkeys(characters, False) for doc, characters in memory.owed.items()}

    def vouch(self, peer: str, edit: Edit, time: float) -> None:
        """An edit is never split, so any part of it vouches for all."""
        memory = self.peers[peer]
        if edit not in memory.holds:
            memory.holds[edit] = time
            memory.ever_held.add(edit)
            memory.standing[edit.doc] |= dict.fromkeys(edit.ins, time)
            for it in edit.dels:
                # An edit with an old base leaves alone what another has deleted meanwhile, and they may travel apart.
                if peer == edit.peer or len(self.facts.deleters[it]) == 1 or edit.made and it in edit.made.removed:
                    memory.gone.setdefault(it, time)

    def look_at(self, view: View) -> None:
        facts, memory = self.facts, self.peers[view.peer]
        self.verdict.checked.update(["S1", "S4", "S5"] + ["R9"] * facts.roster.was_removed(view.peer, view.t))
        for character in view.added:
            self.vouch(view.peer, facts.origin[character], view.t)
        if view.by == "change":
            for character in view.removed:
                self.is_missing(view, character)
            for character in view.added & memory.left_a_socket.keys():
                self.is_back(view, character, was_sure=memory.left_a_socket[character] > view.t0)
            return

        def binding(characters: Iterable[str], times: dict[str, float]) -> list[str]:
            return [it for it in characters if times[it] < view.t0 or times[it] == view.t]

        now, standing, owed = set(view.text), memory.standing[view.doc], memory.owed.get(view.doc, {})
        for times in memory.gone, memory.absent:
            for character in binding(times.keys() & now, times):
                self.is_back(view, character, was_sure=times is memory.gone)
        for character in binding(standing.keys() - now, standing):
            self.is_missing(view, character)
        if view.body["confirmed"] and view.t0 > memory.started:
            old = [it for it in owed.keys() - now if not facts.may_be_gone(it, view.t)]
            evidence, is_lost_too = (view, "lacks", facts.describe(old)), old and not any(map(owed.get, old))
            self.verdict.check("F3", not old, "confirmed-but-old", *evidence, strictly=is_lost_too)

    def is_missing(self, view: View, character: str) -> None:
        facts, memory, edit = self.facts, self.peers[view.peer], self.facts.origin[character]
        may_be_out = facts.may_be_withdrawn(edit, view.peer, view.t)
        may_be_out |= edit.peer != view.peer and facts.is_of_a_recovery(view)
        if facts.is_deleted(character, view.t):
            (memory.absent if may_be_out else memory.gone).setdefault(character, view.t)
            if not may_be_out:
                memory.standing[view.doc].pop(character, None)
            if view.by != "read":
                memory.left_a_socket[character] = 0 if may_be_out else view.t
            if edit.peer == view.peer or view.peer in facts.first_shown[character]:
                facts.first_gone[character].setdefault(view.peer, view.t)
            return
        is_admitted = may_be_out or edit.may_be_void
        if not (is_admitted and self.may_be_taken_back(view, [edit])):
            own = "R9" if facts.roster.was_removed(view.peer, view.t) else "S1"
            promise, tag = (own, "own-edit-vanished") if edit.peer == view.peer else ("S4", "vanished")
            self.verdict.breach(promise, tag, view, "has lost", facts.describe(character), strictly=is_admitted)

    def is_back(self, view: View, character: str, was_sure: bool) -> None:
        facts, deleters = self.facts, self.facts.deleters[character]
        is_admitted = not was_sure or self.may_be_back(character, view.peer, view.t, facts.is_of_a_recovery(view))
        if deleters and not (is_admitted and self.may_be_taken_back(view, [facts.origin[character], *deleters])):
            evidence = view, "has", facts.describe(character), "again, after", deleters
            self.verdict.breach("S5", "came-back", *evidence, strictly=is_admitted)

    def may_be_taken_back(self, view: View, edits: list[Edit]) -> bool:
        """What even a strict run excuses: a revocation, and a peer that is out of the fleet."""
        roster = self.facts.roster
        return roster.is_expelled(view.peer, view.t) or any(roster.is_revoked(it.peer, view.t) for it in edits)

    def may_be_back(self, character: str, peer: str, time: float, is_recovering: bool) -> bool:
        return self.facts.origin[character].may_be_void or any(
            it.may_be_void or self.facts.may_be_withdrawn(it, peer, time) or is_recovering and it.peer != peer
            for it in self.facts.deleters[character]
        )

    def reach(self, event: Json) -> None:
        """`shown` says what a read would."""
        facts, peer, asked, edit = self.facts, event["peer"], event["t0"], self.facts.edits[event["id"]]
        if event["body"]["shown"]:
            self.vouch(peer, edit, event["t"])
        is_true = (
            event["body"]["shown"]
            or self.peers[peer].holds.get(edit, NEVER) > asked
            or edit.may_be_void
            or facts.may_be_withdrawn(edit, peer, event["t"])
            or (edit.peer != peer and facts.is_recovering(peer, asked))
            or is_being_repaired(facts, peer, edit.doc, asked)
            or may_be_dropped(facts, edit.doc, event)
        )
        self.verdict.check("A5", is_true, "denies-what-it-shows", peer, "at", event["t"], edit)

    def search(self, event: Json) -> None:
        """A search for a character finds it if a read would have to show it, and shows nothing that a read may not."""
        facts, peer, asked, time, query = self.facts, event["peer"], event["t0"], event["t"], event["query"]
        memory, is_recovering = self.peers[peer], facts.is_recovering(peer, asked)
        hits = [(found["name"], hit) for found in event["body"] for hit in found["hits"]]
        for name, hit in hits:
            for it in facts.origin.keys() & set(hit["before"] + hit["text"] + hit["after"]):
                is_gone = memory.gone.get(it, NEVER) < asked and not self.may_be_back(it, peer, time, is_recovering)
                belongs = not facts.origin[it].is_rejected and name in facts.record.names(facts.origin[it].doc)
                self.verdict.check("A7", belongs and not is_gone, "search-shows", peer, "at", time, facts.origin[it])
        edit = facts.origin.get(query)
        if (
            edit
            and memory.holds.get(edit, NEVER) < asked
            and not (facts.may_be_gone(query, time) or facts.may_be_withdrawn(edit, peer, time))
            and (edit.peer == peer or not is_recovering)
            and edit.doc not in event.get("damaged", []) + event.get("unheld", [])  # Just before or after.
            and not facts.record.drops(peer, edit.doc, asked, time)
            and (time < facts.record.rest or facts.record.lists_at_rest(peer, edit.doc))
        ):
            is_found = any(hit["text"] == query for _, hit in hits)
            self.verdict.check("A7", is_found, "search-misses", peer, "at", time, facts.describe(query))


def may_be_dropped(facts: Facts, doc: str, question: Json) -> bool:
    """Whether its folder has been out of the peer's choice since that disk last served it."""
    peer, asked = question["peer"], question["t0"]
    served = max((it.t0 for it in facts.shown.get((peer, doc), ()) if it.by == "read" and it.t < asked), default=0)
    since = 0 if facts.record.lost_disk(peer, served, asked) else served
    return not all(facts.record.chose(peer, doc, since, question["t"]))


def is_being_repaired(facts: Facts, peer: str, doc: str, time: float) -> bool:
    """Whether that peer may have been fetching the document again. Several harms had struck, it lists the document as
    damaged before the next, and it had neither shown it again nor taken it off that list.
    """
    harms = [it["t"] for it in facts.record.heavy_harms(peer)]
    since = max((it for it in harms if it < time), default=NEVER)
    until = min((it for it in harms if it > time), default=NEVER)
    listing: set[str] = set()  # The clients that last saw it listed. Each of those asks one thing at a time.
    was_listed = False
    for event in (it for it in facts.record.events if since < it["t"] < until and it.get("peer") == peer):
        kind = event["kind"]
        is_repaired = kind == "reach" and event["body"]["shown"] and facts.edits[event["id"]].doc == doc
        if kind in ("status", "search"):
            is_listed = doc in (event["body"] if kind == "status" else event)["damaged"]
            is_repaired, was_listed = kind in listing and not is_listed, was_listed or is_listed
            (listing.add if is_listed else listing.discard)(kind)
        elif kind == "start":  # A new process has yet to find the damage.
            listing.clear()
        if is_repaired and event["t"] < time:
            return False
    return was_listed and not any(it.by != "change" and since < it.t < time for it in facts.shown.get((peer, doc), ()))
