# Changed check: calls to a paused site

`a_guest_reads_at_a_paused_site_and_costs_it_nothing` first waited for silence both ways. That failed 3 runs of 24 on a busy machine, each time for bytes from the hub alone.

In this test, unlike the others, a laptop of the hut advertises an address. The hub reaches no other site, so it goes on calling that, as L8 and the manual allow.

The test now demands that the hut sends nothing, for the same time, and receives under 2 kB. Its limit on the bill is unchanged, and the other tests still demand silence both ways.

A second reader found the old check wrong, and asked for that bound.
