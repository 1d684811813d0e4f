"""Seeds and scenarios that show open bugs, with the lab in LAB. They have no controls.

A change to the protocol can give a seed another history, and a faster machine may outrun a flood. So one that holds
proves no fix, and none is part of `make test`.
"""

import os
import subprocess

from runner import CASES_FOLDER, case, main

# isort: split
from laptop import PROGRAM
from peers import expect

LAB = os.environ.get("LAB", "target/release/driftline-lab")
ROOT = CASES_FOLDER.parent.parent


def play(fault: str, *words: object) -> None:
    """Any other failure is an error."""
    line, variables = [LAB, *map(str, words)], os.environ | {"DRIFTLINE": str(PROGRAM)}
    ran = subprocess.run(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=variables)
    shown = [it.strip() for it in ran.stdout.splitlines() if fault in it]
    expect(not shown, " ".join(shown[:2]))
    if ran.returncode:
        raise RuntimeError(ran.stdout[-500:])


def flood(fault: str) -> None:
    """With the time to settle that `overload-quick.toml` has. It takes five minutes."""
    scenario, program = ROOT / "scenarios/flood-quick.toml", ROOT / "rigs/on-one-core"
    play(fault, "run", scenario, "--mode", "real", "--settle", "3m", "--program", program)


@case
def a_shipmate_turns_two_passages() -> None:
    play("PASSING ORDER", "fuzz", "--voyages", "--seeds", 1, "--first", 8_500_018)


@case
def a_wait_for_a_quorum_outlasts_its_advice() -> None:
    play("cause: NoQuorum", "fuzz", "--seeds", 1, "--first", 1_710_000_846)


@case
def a_flood_is_not_over_three_minutes_after_its_load() -> None:
    flood("at the end, with all in contact")


@case
def a_lagging_peer_is_said_to_lack_an_anchor() -> None:
    flood("but not its anchor")


if __name__ == "__main__":
    main()
