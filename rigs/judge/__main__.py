"""python3 -B -m rigs.judge RECORD: prints the verdict, and exits with 0 only if no promise is broken."""

import gc
import json
import sys

from . import judge
from .record import load

gc.disable()  # A record is millions of objects, and all stay until the end.
verdict = judge(load(sys.argv[1])) if len(sys.argv) == 2 else sys.exit(__doc__)
print(json.dumps(verdict, indent=1))
sys.exit(bool(verdict["breaches"]))
