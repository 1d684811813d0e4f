"""Seeds of the fuzzer that show open bugs, with the lab in LAB. They have no controls.

A change to the protocol can give a seed another history, so one that holds proves no fix. That is why they are not
part of `make test`.
"""

import os
import subprocess

from runner import case, main

# isort: split
from peers import expect

LAB = os.environ.get("LAB", "target/release/driftline-lab")


def play(seed: int, fault: str, *kind: str) -> None:
    """Any other failure is an error."""
    line = [LAB, "fuzz", *kind, "--seeds", "1", "--first", str(seed)]
    ran = subprocess.run(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    shown = [it for it in ran.stdout.splitlines() if fault in it]
    expect(not shown, " ".join(shown))
    if ran.returncode:
        raise RuntimeError(ran.stdout[-500:])


@case
def a_shipmate_turns_two_passages() -> None:
    play(8_500_018, "PASSING ORDER", "--voyages")


@case
def a_wait_for_a_quorum_outlasts_its_advice() -> None:
    play(1_710_000_846, "still waits after its advice was followed")


if __name__ == "__main__":
    main()
