"""The record, sorted: what became of each edit, where each character came from, and every text that was shown.

A *tracer* is a character that is typed only once. In a run with `filler`, ASCII is none, and the judge leaves it out.
"""

import hashlib
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from .network import Network
from .record import NEVER, Json, Record
from .roster import Roster
from .verdict import Verdict

FILLER = re.compile(r"[\x00-\x7f]+")
UNSURE = {0, 503, 504, 507}  # These leave open whether an edit was saved.


@dataclass(eq=False, slots=True)
class View:
    """A text that a peer showed: in answer to a question from after `t0`, or on a socket that began then."""

    peer: str
    doc: str
    t0: float
    t: float
    by: str  # `read`, or a socket's `text` or `change`.
    body: Json
    raw: str  # With its filler, if it came by a socket.
    text: str
    previous: "View | None"  # The last that came the same way, by HTTP or by a socket, from the same disk.
    added: set[str]
    removed: set[str]
    is_reordered: bool

    @property
    def digest(self) -> str:
        return self.body.get("hash") or hashlib.blake2b(self.raw.encode(), digest_size=8).hexdigest()

    def __repr__(self) -> str:
        return f"{self.doc!r} on {self.peer} at {self.t} ({self.by})"


@dataclass(eq=False, slots=True)
class Edit:
    id: str
    peer: str
    doc: str
    t: float
    ins: str
    dels: str
    inserts: list[Json]  # Each new `text`, and what its author saw on its `left` and `right`.
    patches: int
    has_base: bool
    is_valid: bool
    saved: float = NEVER
    ids: str = ""
    is_rejected: bool = False
    answers: list[Json] = field(default_factory=list)  # Those that were not unsure.
    made: View | None = None  # What it made of the text, if a socket followed that.
    reports: list[Json] = field(default_factory=list)  # Each state of its report, with the `t` of the first reading.
    outcomes: set[str] = field(default_factory=set)
    last_report: Json = field(default_factory=dict)  # In its peer's last whole list.
    lost_its_disk: bool = False  # The disk that it was sent to was replaced by one from before its answer.
    was_hit: bool = False  # Several harms at once struck its commit, and its peer reports a loss.
    may_be_void: bool = False  # It may rightly have been taken back everywhere.
    is_orphan: bool = False  # Its author was lost before all had it, so nobody may be left to report on it.

    @property
    def changed_nothing(self) -> bool:
        return self.ids.endswith(":0")

    def __repr__(self) -> str:
        return f"{self.id} ({self.peer}, sent at {self.t}, saved at {self.saved}, {sorted(self.outcomes)})"


def without(text: str, characters: set[str]) -> str:
    if len(characters) > 20:
        return "".join([it for it in text if it not in characters])
    for character in characters:
        text = text.replace(character, "")
    return text


class Facts:
    def __init__(self, record: Record, verdict: Verdict) -> None:
        self.record, self.network, self.roster = record, Network(record), Roster(record)
        self.edits: dict[str, Edit] = {}
        self.origin: dict[str, Edit] = {}
        self.deleters: dict[str, list[Edit]] = defaultdict(list)  # Those that were not rejected, in the order sent.
        self.views: list[View] = []
        self.shown: dict[tuple[str, str], list[View]] = {}  # By peer and document.
        # By character and peer: when that first showed it, and first showed it deleted. `continuity` finds the second.
        self.first_shown: dict[str, dict[str, float]] = defaultdict(dict)
        self.first_gone: dict[str, dict[str, float]] = defaultdict(dict)
        self.last_reports = {it["peer"]: it["body"]["new"] for it in record.of("reports") if it["whole"]}
        self.recoveries: list[tuple[str, float, float]] = []  # From heavy harm that cost a loss, until `confirmed`.
        self.read_edits()
        self.read_reports()
        self.read_harms()
        self.read_views(verdict)
        for edit in self.edits.values():
            edit.lost_its_disk = any(it["back_to"] <= edit.saved for it in record.between("disk", edit.peer, edit.t))
            # An edit that a revocation takes back must be refused, if there is anyone left to tell.
            is_untold = edit.peer in self.roster.revoked and (not edit.ids or edit.lost_its_disk or not self.has_rested)
            edit.may_be_void = edit.was_hit or is_untold or edit.peer in self.roster.out and "refused" in edit.outcomes
        self.last_views = [it for it in self.views if it.t > record.rest and it.peer not in self.roster.out]
        self.last_text = {character for it in self.last_views for character in it.text}
        self.finals: dict[str, dict[str, View]] = defaultdict(dict)  # By document and member.
        for view in (it for it in self.last_views if it.by == "read"):
            self.finals[view.doc][view.peer] = view

    def read_edits(self) -> None:
        for it in self.record.of("edit"):
            patches = it["request"].get("patches", 1)  # Of a long list, only the length is written down.
            count = patches if isinstance(patches, int) else len(patches)
            inserts = it["inserts"] or [{"left": "", "text": it["ins"], "right": ""}] * bool(it["ins"])
            how = inserts, count, bool(it["request"].get("base")), it["valid"]
            edit = self.edits[it["id"]] = Edit(it["id"], it["peer"], it["doc"], it["t"], it["ins"], it["dels"], *how)
            self.origin |= dict.fromkeys(edit.ins, edit)
        messages = [it for it in self.record.of("socket") if it["body"]["type"] in ("saved", "error")]
        replies = [{**it, "id": it["body"]["id"], "status": it["body"].get("status", 200)} for it in messages]
        for it in sorted(self.record.of("reply") + replies, key=lambda it: it["t"]):
            if it["id"] and it["status"] not in UNSURE:
                edit = self.edits[it["id"]]
                edit.answers.append(it)
                if it["status"] == 200 and not edit.ids:
                    edit.saved, edit.ids = it["t"], it["body"]["ids"]
                edit.is_rejected |= not edit.ids
        for edit in self.edits.values():
            for character in "" if edit.is_rejected else edit.dels:
                self.deleters[character].append(edit)

    def read_reports(self) -> None:
        for look in self.record.of("reports"):
            peer, time = look["peer"], look["t"]
            for report in look["body"]["new"]:
                if edit := self.reported_edit(look, report):
                    state = {"outcome": report["outcome"], "provisional": report["provisional"]}
                    state["by"], state["cause"] = (report.get("moved") or {}).get("by"), report.get("cause")
                    last = edit.reports[-1] if edit.reports else {}
                    if not state.items() <= last.items() or self.record.lost_disk(peer, last["t"], time):
                        edit.reports.append({**state, "t": time})
                    edit.outcomes.add(report["outcome"])
                    if look["body"]["new"] is self.last_reports.get(peer):
                        edit.last_report = report

    def reported_edit(self, look: Json, report: Json) -> Edit | None:
        if report["author"] or report["id"] or "ids" not in report:
            return None if report["author"] else self.edits.get(report["id"])
        # The client's id went with the disk, and a shipmate had the edit.
        edits = (it for it in self.edits.values() if it.ids == report["ids"])
        return next((it for it in edits if self.record.lost_disk(look["peer"], it.t, look["t"])), None)

    def read_harms(self) -> None:
        for harm in self.record.heavy_harms():
            peer = harm["peer"]
            statuses = self.record.between("status", peer, harm["t"])
            if not any(it["body"]["losses"] for it in statuses):
                continue
            confirmed = next((it["t"] for it in statuses if it["body"]["confirmed"]), NEVER)
            self.recoveries.append((peer, harm["t"], confirmed))
            own = [it for it in self.edits.values() if it.peer == peer and it.t < harm["t"]]
            struck = {self.origin.get(it) for it in harm["hit"]}
            hit = [number for number, it in enumerate(own) if it in struck]
            # A delete has no characters to be found by, so it counts as hit if it lies between inserts that are.
            for edit in own[hit[0] : hit[-1] + 1] if hit else ():
                edit.was_hit |= not edit.ins or edit in struck

    def read_views(self, verdict: Verdict) -> None:
        latest: dict[tuple[str, str, str], View] = {}
        for event in self.record.events:
            kind, body, time = event["kind"], event.get("body", {}), event["t"]
            by = body["type"] if kind == "socket" else kind
            if by not in ("read", "text", "change"):
                continue
            peer, doc = event["peer"], event.get("doc") or body["doc"]
            last, raw, asked = latest.get((peer, doc, kind)), body.get("text"), event.get("t0", 0)
            touched = ""
            if last and by == "text":  # A client has one socket at a time, and asked for this after it had read that.
                asked = max(asked, last.t + 1e-9)
            elif last and by == "change":
                raw, asked = last.raw, last.t if last.by == "text" else last.t0
                for position, count, insert in body["patches"]:
                    verdict.check("A4", position + count <= len(raw), "patch-does-not-fit", event)
                    touched += raw[position : position + count] + insert
                    raw = raw[:position] + insert + raw[position + count :]
            previous = None if last and self.record.lost_disk(peer, last.t, time) else last
            view = View(peer, doc, asked, time, by, body, raw, self.tracers(raw), previous, set(), set(), False)
            latest[peer, doc, kind] = view
            self.add_view(view, self.tracers(touched), verdict)
            if by == "change" and (edit := self.edits.get(body.get("id"))) and edit.peer == peer:
                edit.made = edit.made or view

    def add_view(self, view: View, touched: str, verdict: Verdict) -> None:
        """What is doubled or invented is a breach, and is left out. Knowing what a change has touched saves time."""
        before = view.previous.text if view.previous else ""
        suspects = set(touched) if touched and before else set(before) ^ set(view.text)
        view.removed = {it for it in suspects if it in before and it not in view.text}
        new = [it for it in suspects if it not in before and it in view.text]
        if not verdict.check("T2", len(view.text) == len(before) + len(new) - len(view.removed), "doubled", view):
            view.text = "".join(dict.fromkeys(view.text))
        for character in new:
            edit = self.origin.get(character)
            if verdict.check("T2", edit and edit.doc == view.doc and edit.t < view.t, "invented", view, character):
                view.added.add(character)
                self.first_shown[character].setdefault(view.peer, view.t)
            else:
                view.text = view.text.replace(character, "")
        view.is_reordered = without(before, view.removed) != without(view.text, view.added)
        self.views.append(view)
        self.shown.setdefault((view.peer, view.doc), []).append(view)

    @property
    def has_rested(self) -> bool:
        return self.record.rest < NEVER

    def tracers(self, text: str) -> str:
        return FILLER.sub("", text) if self.record.run.get("filler") else text

    def describe(self, characters: Iterable[str]) -> str:
        return ", ".join(f"U+{ord(it):X} of {self.origin.get(it)}" for it in list(characters)[:4])

    def view_before(self, peer: str, doc: str, time: float) -> str:
        views = self.shown.get((peer, doc), [])
        count = bisect_left(views, time, key=lambda it: it.t)
        return views[count - 1].text if count else ""

    def texts_at_rest(self, peer: str) -> dict[str, str]:
        """With their filler, which a run that has any writes down beside the authors."""
        read = {doc: views[peer].text for doc, views in self.finals.items() if peer in views}
        return read | {it["doc"]: it["text"] for it in self.record.of("authors", peer) if "text" in it}

    def is_deleted(self, character: str, before: float = NEVER) -> bool:
        """Whether anyone had asked for that."""
        deleters = self.deleters.get(character)
        return bool(deleters and deleters[0].t < before)

    def may_be_gone(self, character: str, before: float = NEVER) -> bool:
        """Nothing is known of filler."""
        return character not in self.origin or self.is_deleted(character, before) or self.origin[character].may_be_void

    def was_there(self, edit: Edit, character: str) -> bool:
        """An edit that is carried over a deletion can only keep its place among what is left."""
        is_shown = edit.made is not None and character in edit.made.text
        return is_shown or not self.may_be_gone(character, edit.saved)

    def may_be_withdrawn(self, edit: Edit, peer: str, time: float) -> bool:
        """Whoever has shown an edit goes on showing it while it is issued again, unless that peer is out for good, and
        would wait for ever. What a lost disk wrote may go with others' disks, but is on all or none by the last look.
        """
        has_reason = edit.lost_its_disk or bool(edit.outcomes) and self.roster.is_expelled(peer, time)
        return has_reason and edit.peer != peer and (time < self.record.rest or peer in self.roster.out)

    def is_recovering(self, peer: str, time: float) -> bool:
        """Such a peer may lack others' edits, as an old disk may. It must show its own, though perhaps out of place."""
        return any(who == peer and since < time < until for who, since, until in self.recoveries)

    def is_of_a_recovery(self, view: View) -> bool:
        if not self.recoveries:
            return False
        if view.by != "change":
            return not view.body["confirmed"] and any(self.is_recovering(view.peer, it) for it in (view.t0, view.t))
        # A socket lags, but is up to date with the recovery once it has shown something that was typed after that.
        before = view.previous.text if view.previous else ""
        ends = (until for who, since, until in self.recoveries if who == view.peer and since < view.t0 < until)
        return any(all(self.origin[it].t < until for it in before) for until in ends)

    def placed(self, view: View) -> tuple[str, Iterable[str]]:
        """Its text, without what a recovering peer may have misplaced, and the characters whose place there is news."""
        if self.is_of_a_recovery(view):
            text = "".join(it for it in view.text if self.origin[it].peer != view.peer)
            return text, text
        is_all_news = view.is_reordered or view.previous and self.is_of_a_recovery(view.previous)
        return view.text, view.text if is_all_news else view.added
