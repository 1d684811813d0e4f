# A removed camp that goes on typing needs more than three exchanges of parcels

- Class: hang
- State: open
- Found by: the story `removed_by_parcel`, as `B4/returns`
- Cases: none
- Test: none

**How it shows.** After the third exchange the camp is still `rejoining`. All that it had written before its third pack is at the base by then, and nothing is lost.
It was so in every run at 5d386a62, such as 187721108. In the two that were read, the camp was a member after the fourth and the fifth exchange. With no typing from the third pack on, two runs of two returned in three.

**Cause.** What is typed beside stranded text is stranded too. So each exchange brings home one pack's edits, and leaves those that were typed while it travelled. Over a link that takes seconds.
A camp that keeps writing at the end of one log could stay `rejoining` until it pauses for an exchange. That was not tried.

The base's laptop that brings the edits home also says `rejoining` for some seconds, though it was never removed.
