# A bad day at full size

## The question

At b07357ca, `bad-day.toml` refused 66,149 valid edits, with a `delay_p99` of 82 s, a `save_p99` of 2.0 s and 173 MiB on the largest peer. Its 600 peers then took up to 96 cores, so one machine cannot play it:
a starved host decides the result. Fleets of 16 show each cause, but not whether their cures add up.

Does it now refuse nothing, within 40 s, 0.3 s and 140 MiB? If not, in which phase and on which peers does the time go? Twelve hosts of eight cores are the fewest on which the hubs did not wait for a core.
