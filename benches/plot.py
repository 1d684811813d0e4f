#!/usr/bin/env python3
"""Draws a simulated run's report over time: plot.py REPORT.json OUT.png. Needs matplotlib."""
import json
import sys

import matplotlib.pyplot as plt

report, out = json.load(open(sys.argv[1])), sys.argv[2]
series = report["series"]
minutes = [point["seconds"] / 60 for point in series]


def level(name, unit=1):
    return [point[name] / unit for point in series]


def rate(name, unit=1):
    steps = zip(series, series[1:])
    return [0] + [(b[name] - a[name]) / unit / max(b["seconds"] - a["seconds"], 1e-9) for a, b in steps]


panels = {
    "edits saved a second": rate("saved_edits"),
    "between all sites, Mbit/s": rate("bytes_between_sites", 125_000),
    "documents behind": level("documents_behind"),
    "markers, millions": level("markers", 1e6),
    "heap of a peer, MiB": level("memory_bytes", 2**20),
}
figure, axes = plt.subplots(len(panels), sharex=True, figsize=(8, 7.5), layout="constrained")
for axis, (title, values) in zip(axes, panels.items()):
    axis.plot(minutes, values, linewidth=1)
    axis.set_title(title, loc="left", fontsize=9)
    axis.set_ylim(bottom=0)
axes[-1].set_xlabel("minutes")
figure.savefig(out, dpi=90)
