#!/usr/bin/env python3
"""Simulates the short scenarios, and exits with 1 if one fails or costs clearly more than is recorded.

A change to the protocol gives a scenario another history, as another seed does. So each margin is the range over seeds.
"""

import argparse
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypedDict

from figures import ROOT, report_of

SCENARIOS = ROOT / "scenarios" / "short"
RECORD = SCENARIOS / "costs.json"
# Less is better in each.
FIGURES = ["delay_p50", "delay_p99", "bytes_per_edit", "peak_memory", "rejected", "commits", "polls", "allocations"]
# Only the first is played for a comparison.
SEEDS = range(1, 9)
LEAST_MARGIN = 0.05


class Cost(TypedDict):
    recorded: float
    most: float


def cost_of(values: list[float]) -> Cost:
    margin = max(max(values) - min(values), values[0] * LEAST_MARGIN)
    return Cost(recorded=round(values[0], 3), most=round(values[0] + margin, 3))


def compare(scenario: str, costs: dict[str, Cost], report: dict[str, Any]) -> bool:
    """Prints each figure beside its record, and returns whether all are within their margins."""
    print(f"\n{scenario:<18}{'recorded':>18}{'at most':>18}{'now':>18}")
    is_well = True
    for name in FIGURES:
        # A figure that has become infinite is null in the report.
        now = float("inf") if report[name] is None else report[name]
        is_worse = now > costs[name]["most"]
        is_well &= not is_worse
        cells = "".join(f"{value:>18,.2f}" for value in (costs[name]["recorded"], costs[name]["most"], now))
        print(f"  {name:<16}{cells}{'  WORSE' if is_worse else ''}")
    return is_well


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path, help="the test build of driftline-lab, whose assertions allocate too")
    parser.add_argument("--record", action="store_true", help=f"keep the new costs in {RECORD.relative_to(ROOT)}")
    arguments = parser.parse_args()
    seeds = SEEDS if arguments.record else SEEDS[:1]
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        runs = {
            path.stem: [pool.submit(report_of, arguments.lab, path, f"--seed={seed}", "--threads=2") for seed in seeds]
            for path in sorted(SCENARIOS.glob("*.toml"))
        }
    reports = {scenario: [run.result() for run in its_runs] for scenario, its_runs in runs.items()}
    failures = [
        f"{scenario} FAILED with seed {seed}: {failure}"
        for scenario, its_reports in reports.items()
        for seed, report in zip(seeds, its_reports, strict=True)
        for failure in report["failures"][:3]
    ]
    if failures:
        print("\n".join(failures))
        return 1
    if arguments.record:
        costs = {
            scenario: {name: cost_of([report[name] for report in its_reports]) for name in FIGURES}
            for scenario, its_reports in reports.items()
        }
        RECORD.write_text(json.dumps(costs, indent=2) + "\n")
    record = json.loads(RECORD.read_text())
    verdicts = [compare(scenario, record[scenario], its_reports[0]) for scenario, its_reports in reports.items()]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
