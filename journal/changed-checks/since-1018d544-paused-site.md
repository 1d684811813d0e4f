# Changed check: the calls to a paused site

`a_guest_reads_at_a_paused_site_and_costs_it_nothing` failed once in `make test`, since over 2,000 bytes came from the hub. It then passed 780 runs, and 450 bytes came in each that printed it.
With the hut's goodbye dropped on purpose, it failed 40 runs of 40, with about 6,500 bytes: the hub probes a link that has gone silent. The failed run left no count, so that this was its cause is likely, and not proved.

The watch's own comment allows those probes, and the form that counts both ways begins again after them. The form that counts only the hut's bytes did not.

| Demand | Before | Now |
|---|---|---|
| The hut sends nothing | All the while | The same |
| Under 2,000 bytes come in five seconds | In the first five | In some five, as the watch begins again |
| All that comes meanwhile | Under 2,000 bytes | The same if the hub knew within 75 ms of the hut's last packet, as only a goodbye has let it. Otherwise under 10,000. |

A second reader, model-labelled, agreed that the old test was wrong, and refused a first form that allowed 10,000 bytes in every run. This form follows that advice, and has not been read again.
The hub knew within 50 ms in all 48 runs of the two tests that count only the hut's bytes, so they are held to 2,000 as before. With the goodbye dropped it took 130 ms or more in 184 runs, so our first bounds of 250 and 150 ms were wrong. That case is now a test of its own.

The same reader found [the crossed attachments](since-1018d544-crossed-attachments.md) and [the Fleet screen's wording](since-1018d544-parcels.md) as strict.
