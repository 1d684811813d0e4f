#!/usr/bin/env python3
"""Makes merges for merges.py from three unpacked releases: release_merges.py FOLDER BASE OURS THEIRS

Each file of prose or Python that both sides have changed, in different ways, is one merge.
"""

import sys
from pathlib import Path

SUFFIXES = {".md", ".py", ".rst", ".txt"}
MOST_BYTES = 150_000


def main(corpus: Path, *releases: Path) -> None:
    for file in sorted(it.relative_to(releases[0]) for it in releases[0].rglob("*") if it.suffix in SUFFIXES):
        texts = [(release / file).read_bytes() for release in releases if (release / file).is_file()]
        if len(set(texts)) == 3 and all(0 < len(text) <= MOST_BYTES for text in texts):
            folder = corpus / "-".join([releases[1].name, *file.parts])
            folder.mkdir(parents=True)
            for name, text in zip(["base", "ours", "theirs"], texts, strict=True):
                (folder / name).write_bytes(text)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
