"""Runs cases that have a control. From the project's root, with the program in DRIFTLINE:

    python3 -B rigs/cases/controlled/FILE.py [--control] [CASE...]

With --control a case leaves its trigger out, and must hold. VERBOSE=1 prints the figures. Each case has network and
mount namespaces of its own, so it needs `unshare`, `ip` and `nft`, and root or user namespaces.
"""

import os
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import quote

CASES_FOLDER = Path(__file__).resolve().parent.parent
sys.path += [str(it) for it in (CASES_FOLDER, CASES_FOLDER.parent, CASES_FOLDER.parent / "stories")]

from peers import Broken  # noqa: E402

CONTROL = "--control" in sys.argv
TRIGGER = not CONTROL
CASES = {}
BEGAN = time.time()


def case(function):
    CASES[function.__name__] = function
    return function


def say(*words):
    if os.environ.get("VERBOSE"):
        print(f"  [{time.time() - BEGAN:6.1f}]", *words, file=sys.stderr, flush=True)


def new_id():
    return uuid.uuid4().hex


def file_path(name):
    return "/v1/files/" + quote(name, safe="")


def run(name, make_fleet):
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root, ExitStack() as stack:
            CASES[name](*[make_fleet(Path(root), stack)] if make_fleet else [])
        print(f"holds   {name}", flush=True)
        return True
    except Broken as fault:
        print(f"BROKEN  {name}: {fault}", flush=True)
    except Exception as error:
        say(traceback.format_exc())
        print(f"ERROR   {name}: {error!r}", flush=True)
    return False


def main(make_fleet=None):
    """`make_fleet` is given a folder and an `ExitStack`, and makes each case's argument. Exits with 0 if all hold."""
    names = [it for it in sys.argv[1:] if it not in ("--control", "--inside")] or list(CASES)
    if unknown := set(names) - set(CASES):
        sys.exit(f"no such case: {' '.join(sorted(unknown))}")
    if "--inside" in sys.argv:
        sys.exit(not run(names[0], make_fleet))
    line = ["unshare", "-rnm" if os.geteuid() else "-nm", sys.executable, "-B", sys.argv[0], "--inside"]
    sys.exit(any([subprocess.run([*line, name, *["--control"] * CONTROL]).returncode for name in names]))
