"""Real peers under load and faults, held against PROMISES.md. Run it from the project's root.

    python3 -B rigs/stories/check.py --runs N [--first SEED] [--jobs J] [--story NAME] [--keep DIR]
    python3 -B rigs/stories/check.py --judge RECORD
    python3 -B rigs/stories/check.py --self-test

The program is $DRIFTLINE, or target/release/driftline. It needs Linux and no privileges, and sends only to loopback.
A seed picks the story, in turn, and the random choices, but not the timing. It exits with 0 only if no promise is broken
and every story reached the state that it is about.
"""
import argparse
import copy
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ageing, attached, bills, camps, conflicts, guests, mirror, names, parcels, people, restores, retries  # More stories.
from fleet import PROGRAM, Fleet, SetUp
from judge import Facts, Record, Verdict, judge
from judge.record import load
from judge.rules import continuity, outcomes
from judge.rules.reports import lacked_at_removal
from stories import STORIES

if "RELEASED" in os.environ:
    import upgrade  # One more story, which needs an earlier build.

PROMISES = re.findall(r"^- \*\*(\w+)\*\*", (Path(__file__).parent / "PROMISES.md").read_text(), re.M)


def record(root, story, seed, scale):
    fleet = Fleet(root, story, seed, scale)
    try:
        try:
            STORIES[story](fleet)
        except SetUp as what:
            fleet.note("set-up-failed", what=str(what))
        except Exception:
            fleet.note("set-up-failed", what=traceback.format_exc())
        fleet.last_look()
    finally:
        fleet.close()
    return load(Path(root) / "record.jsonl")


def one(story, seed, options):
    """One run, in this process. A failed one leaves its record and the peers' logs."""
    with tempfile.TemporaryDirectory(prefix="promises-") as root:
        failed = True
        try:
            verdict = judge(record(root, story, seed, options.scale))
            failed = verdict["breaches"] or verdict["set_up"]
            print(json.dumps(verdict))
        finally:
            if options.keep and (failed or options.keep_all):
                kept = options.keep / f"{story}-{seed}"
                kept.mkdir(parents=True, exist_ok=True)
                for file in [*Path(root).glob("*.log"), Path(root) / "record.jsonl"]:
                    shutil.copy(file, kept)


def line(verdict):
    faults = [f"{it['promise']}/{it['tag']}×{it['count']}" for it in verdict["breaches"]] + [f"NOT SET UP: {it}" for it in verdict["set_up"]]
    return f"{verdict['story']} {verdict['seed']} | {verdict['seconds']} s | {verdict['saved']} saved, {verdict['reports']} reports | {', '.join(faults) or 'ok'}"


def summary(verdicts):
    checked, runs, broken = Counter(), Counter(), defaultdict(lambda: defaultdict(list))
    for verdict in verdicts:
        checked.update(verdict["checked"])
        runs.update(verdict["checked"].keys())
        for breach in verdict["breaches"]:
            broken[breach["promise"]][breach["tag"]].append((verdict, breach))
    for promise in PROMISES:
        print(f"{promise:4}", "BROKEN" if promise in broken else f"held: {checked[promise]:,} checks in {runs[promise]} runs" if checked[promise] else "not checked")
        for tag, cases in broken.get(promise, {}).items():
            verdict, breach = cases[0]
            print(f"       {tag}, in {len(cases)} runs. {verdict['story']} {verdict['seed']}: {breach['evidence'][0][:300]}")
    failed = sum(bool(it["breaches"] or it["set_up"]) for it in verdicts)
    print(f"{len(verdicts)} runs, {sum(it['saved'] for it in verdicts):,} saved edits, {failed} failed, {sum(bool(it['set_up']) for it in verdicts)} not set up")
    return failed


def many(options):
    def run(seed):
        story = options.story[seed % len(options.story)]
        command = [sys.executable, "-B", __file__, "--one", "--story", story, "--first", str(seed), "--scale", str(options.scale)]
        command += ["--keep", str(options.keep)] * bool(options.keep) + ["--keep-all"] * options.keep_all
        try:
            ran = subprocess.run(command, capture_output=True, text=True, timeout=1800)
            verdict = json.loads(ran.stdout) if ran.returncode == 0 else ran.stderr[-1500:]
        except subprocess.TimeoutExpired:
            verdict = "no end in half an hour"
        if isinstance(verdict, str):
            verdict = {"story": story, "seed": seed, "seconds": 0, "saved": 0, "reports": 0, "checked": {}, "breaches": [], "set_up": [verdict]}
        print(line(verdict), flush=True)
        if options.keep:
            options.keep.mkdir(parents=True, exist_ok=True)
            with open(options.keep / "verdicts.jsonl", "a") as file:
                print(json.dumps(verdict), file=file)
        return verdict
    with ThreadPoolExecutor(options.jobs) as pool:
        return summary(list(pool.map(run, range(options.first, options.first + options.runs))))


def self_test(options):
    """Makes one real record, plants one fault at a time in a copy, and demands the right breach."""
    with tempfile.TemporaryDirectory(prefix="promises-") as root:
        sound = record(root, "removal", options.first, options.scale)
    verdict, known = judge(sound), Facts(Record(sound), Verdict(True))
    continuity.check(known, Verdict(True))
    print(line(verdict))
    text = known.finals["log.md"]["ada"].text
    kept = next(it for it in text if known.origin[it].peer == "ada" and known.origin[it].ids and len(known.origin[it].ins) < 9)
    at_sea = next(it for it in known.edits.values() if it.ids and lacked_at_removal(known, it) and it.ins)
    moved = next(it.id for it in known.edits.values() if "moved" in it.outcomes and outcomes.had_left_the_voters(known, it))
    exact = next(it.id for it in known.edits.values() if it.outcomes == {"exact"} and it.ins and not it.dels)
    deleted = next(it.dels[0] for it in known.edits.values() if it.ids and it.dels and (it.peer, it.doc) == ("ada", "log.md"))
    a, b = [it for it in text if not known.origin[it].reports][:2]

    def last_texts(change, only=None):
        def plant(event):
            if event["kind"] == "read" and event["t"] > known.record.rest and event["doc"] == "log.md" and only in (None, event["peer"]):
                event["body"]["text"] = change(event["body"]["text"])
                event["body"].update(hash=event["body"]["text"], version="planted")
        return plant

    def reports(id, **change):
        def plant(event):
            if event["kind"] == "reports":
                event["body"]["new"] = [{**it, **change} if it["id"] == id else it for it in event["body"]["new"] if change or it["id"] != id]
        return plant

    def each(kind, change):
        return lambda event: event["kind"] == kind and change(event)
    planted = [
        ("a saved edit is dropped everywhere", "S3", last_texts(lambda it: it.replace(kept, ""))),
        ("its own peer drops it", "S1", last_texts(lambda it: it.replace(kept, ""), "ada")),
        ("it never reaches one peer", "S2", last_texts(lambda it: it.replace(kept, ""), "tim")),
        ("an edit is doubled", "T2", last_texts(lambda it: it + kept)),
        ("a character is invented", "T2", last_texts(lambda it: it + "é")),
        ("a deleted character is back", "S5", last_texts(lambda it: it + deleted)),
        ("two characters change sides", "T3", last_texts(lambda it: it.translate({ord(a): b, ord(b): a}))),
        ("the texts diverge", "T1", last_texts(lambda it: it[1:] + it[0], "di")),
        ("a report is missing", "R2", reports(at_sea.id)),
        ("a report has another's text", "R3", reports(at_sea.id, text=kept)),
        ("a moved edit is called exact", "R4", reports(moved, outcome="exact")),
        ("an insert is called already gone", "R5", reports(exact, outcome="already-gone")),
        ("a report stays provisional", "R6", reports(exact, provisional=True)),
        ("markers go at once", "C1", each("read", lambda it: it["body"].update(markers=0))),
        ("markers never go", "C2", each("status", lambda it: it["body"].update(markers=9))),
        ("a document takes a megabyte", "C3", each("memory", lambda it: it["body"]["documents"][0].update(heap_bytes=1 << 20))),
        ("nobody asked for the removal", "M1", each("ask", lambda it: it["body"].update(preview=True))),
        ("one peer has another history", "M5", each("fleet", lambda it: it["peer"] == "cy" and it["body"]["history"][-1].update(at=0))),
        ("every edit is with everyone at once", "S7", each("reach", lambda it: it["body"].update(reach="everyone"))),
        ("nobody is named as holding up cleanup", "W2", each("status", lambda it: it["body"].update(blockers=[]))),
        ("a retry gets other ids", "A1", each("reply", lambda it: it["status"] == 200 and it["body"].update(ids=f"{it['t']}:0:1"))),
        ("a peer ends by itself", "F10", each("stop", lambda it: it.update(signal=0, code=101))),
    ]
    missed = 0
    for what, promise, plant in planted:
        faulty = copy.deepcopy(sound)
        for event in faulty:
            plant(event)
        counts = [sum(it["count"] for it in found["breaches"] if it["promise"] == promise) for found in (verdict, judge(faulty))]
        caught = counts[1] > counts[0]
        missed += not caught
        print("caught" if caught else "MISSED", f"as {promise}: {what}", flush=True)
    return missed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--runs", type=int, default=len(STORIES), help="by default, each story once")
    parser.add_argument("--first", type=int, default=random.randrange(10 ** 6, 10 ** 9), help="by default, a random seed")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--story", action="append", choices=STORIES, help="may be given several times")
    parser.add_argument("--keep", type=Path, help="where failed runs leave their records, and all runs their verdicts")
    parser.add_argument("--keep-all", action="store_true", help="keep every run's record")
    parser.add_argument("--scale", type=int, default=20, help="how much faster the peers' clocks run")
    parser.add_argument("--judge", type=Path, nargs="+", metavar="RECORD", help="judge records again")
    parser.add_argument("--self-test", action="store_true", help="plant faults in a record, and see that each is caught")
    parser.add_argument("--one", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    options.story = options.story or list(STORIES)
    if options.judge:
        verdicts = [judge(load(it)) for it in options.judge]
        for verdict in verdicts:
            print(line(verdict), *(f"  {it['promise']}/{it['tag']}: {one}" for it in verdict["breaches"] for one in it["evidence"]), sep="\n")
        return any(it["breaches"] for it in verdicts)
    if not PROGRAM.exists():
        return f"There is no program at {PROGRAM}. Build it, or set DRIFTLINE."
    if options.one:
        return one(options.story[0], options.first, options)
    return bool(self_test(options) if options.self_test else many(options))


if __name__ == "__main__":
    sys.exit(main())
