"""A peer never says that an edit has got further than it has, and an edit survives what its reach says that it will."""

from ..facts import Facts
from ..verdict import Verdict


def check(facts: Facts, verdict: Verdict) -> None:
    record, sites, member_until = facts.record, facts.record.sites, facts.roster.member_until
    for event in record.of("reach"):
        edit, peer, reach, time = facts.edits[event["id"]], event["peer"], event["body"]["reach"], event["t"]
        if edit.peer != peer or reach == "this-peer":
            continue
        evidence = "at", time, edit, "is said to reach", reach
        lacking = {it for it in sites if facts.network.arrival(peer, edit.t, it) > time}
        has_left = any(sites[it] != sites[peer] for it in sites.keys() - lacking)
        verdict.check("S7", has_left, "crossed-a-cut", *evidence, strictly=reach == "everyone")  # It may be all alone.
        for member in lacking if reach == "everyone" else ():
            was, has_become = (member_until(member, peer, since) > time for since in (edit.t, time))
            verdict.check("S7", not (was or has_become), "everyone-but", *evidence, "but", member, strictly=not was)
        # At another site it survives its author's disk, but perhaps not a second one, nor a revocation.
        is_at_risk = facts.roster.revoked or any(it["peer"] != peer for it in record.between("disk", None, edit.t))
        if facts.finals[edit.doc] and (reach == "everyone" or not is_at_risk):
            is_kept = all(it in facts.last_text or facts.is_deleted(it) for it in edit.ins)
            verdict.check("S7", is_kept, "lost", *evidence)
