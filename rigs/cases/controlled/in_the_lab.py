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


@case
def a_shipmate_turns_two_passages() -> None:
    play("PASSING ORDER", "fuzz", "--voyages", "--seeds", 1, "--first", 8_500_018)


@case
def a_wait_for_a_quorum_outlasts_its_advice() -> None:
    play("cause: NoQuorum", "replay", CASES_FOLDER / "a-wait-for-a-quorum.txt")


@case
def a_flood_is_not_over_three_minutes_after_its_load() -> None:
    """That is what `overload-quick.toml` has. It takes five to ten minutes."""
    scenario, program = ROOT / "scenarios/flood-quick.toml", ROOT / "rigs/on-one-core"
    play("at the end, with all in contact", "run", scenario, "--mode", "real", "--settle", "3m", "--program", program)


if __name__ == "__main__":
    main()
