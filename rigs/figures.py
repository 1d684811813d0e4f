#!/usr/bin/env python3
"""Runs the main scenarios, and sets each figure beside the last one that was recorded.

Exits with 1 if a scenario fails, or a figure is over a quarter worse.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, TypedDict

ROOT = Path(__file__).resolve().parent.parent
RECORD = ROOT / "scenarios" / "figures.json"
# Each is MODE/SCENARIO. The quickest come first.
RUNS = [
    "sim/vessel-returns",
    "sim/thin-surge",
    "sim/peak-short",
    "real/peak-short",
    "sim/week-away",
]
# Less is better in each. With its unit, and what the report's number is divided by.
FIGURES = {
    "delay_p99": ("s", 1.0),
    "delay_p50": ("s", 1.0),
    "save_p99": ("ms", 1e-3),
    "bytes_per_edit": ("B", 1.0),
    "site_bytes_per_day": ("MB", 1e6),
    "peak_memory": ("MiB", 2.0**20),
    "peak_disk": ("MiB", 2.0**20),
    "cleanup_lag": ("s", 1.0),
    "processor": ("s", 1.0),
}
WORSE = 1.25


class Result(TypedDict):
    commit: str
    cores: int
    failures: list[str]
    figures: dict[str, float]


def processor_seconds() -> float:
    """Of all the processes that have ended so far: the lab's, and its peers'."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def report_of(lab: Path, scenario: Path, *options: str) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch) / "report.json"
        status = subprocess.call([lab, "run", scenario, *options, "--report", path], stdout=subprocess.DEVNULL)
        return json.loads(path.read_text()) if path.exists() else {"failures": [f"the lab ended with {status}"]}


def play(lab: Path, run: str, commit: str) -> Result:
    mode, scenario = run.split("/")
    before = processor_seconds()
    report = report_of(lab, ROOT / "scenarios" / f"{scenario}.toml", "--mode", mode)
    report["processor"] = processor_seconds() - before
    figures = {name: float(f"{report[name]:.4g}") for name in FIGURES if report.get(name) is not None}
    return Result(commit=commit, cores=os.cpu_count() or 1, failures=report["failures"][:3], figures=figures)


def compare(run: str, last: Result | None, now: Result) -> bool:
    """Prints both, and returns whether all is well."""
    print(f"\n{run:<28}{last['commit'] if last else 'no record':>16}{now['commit']:>16}")
    is_well = not now["failures"]
    for name, (unit, divisor) in FIGURES.items():
        old, new = last["figures"].get(name) if last else None, now["figures"].get(name)
        # A figure that has become infinite is missing from the report.
        is_worse = old is not None and (new is None or new > old * WORSE)
        is_well &= not is_worse
        cells = "".join(f"{'-' if value is None else f'{value / divisor:,.2f}':>16}" for value in (old, new))
        ratio = f"{new / old:8.2f}x" if old and new else ""
        print(f"  {f'{name}, {unit}':<26}{cells}{ratio}{'  WORSE' if is_worse else ''}")
    for failure in now["failures"]:
        print(f"  FAILED: {failure}")
    sys.stdout.flush()
    return is_well


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path, help="a release build of driftline-lab, with driftline beside it")
    parser.add_argument("--only", nargs="+", choices=RUNS, default=RUNS, metavar="RUN", help=", ".join(RUNS))
    parser.add_argument("--record", action="store_true", help=f"keep the new figures in {RECORD.relative_to(ROOT)}")
    parser.add_argument("--commit", help="what the lab was built from, if not from this checkout")
    arguments = parser.parse_args()
    describe = ["git", "-C", str(ROOT), "describe", "--always", "--dirty=+", "--abbrev=8"]
    commit = arguments.commit or subprocess.check_output(describe, text=True).strip()
    record: dict[str, Result] = json.loads(RECORD.read_text())
    is_well = True
    for run in arguments.only:
        result = play(arguments.lab, run, commit)
        is_well &= compare(run, record.get(run), result)
        if arguments.record:
            newest = json.loads(RECORD.read_text()) | {run: result}
            RECORD.write_text(json.dumps(newest, indent=2, sort_keys=True) + "\n")
    return 0 if is_well else 1


if __name__ == "__main__":
    sys.exit(main())
