# A removed camp that goes on typing needs more than three exchanges of parcels

- Class: hang
- State: open
- Found by: the story `removed_by_parcel`, as `B4/returns`
- Cases: none
- Test: `known_issue_a_removed_camp_whose_two_laptops_type_during_every_exchange_stays_rejoining`

**How it shows.** After the third exchange the camp is still `rejoining`. All that it had written before its third pack is at the base by then, and nothing is lost.
It was so in every run at 5d386a62, such as 187721108. In the two that were read, the camp was a member after the fourth and the fifth exchange. With no typing from the third pack on, two runs of two returned in three.

**Cause.** What is typed beside stranded text is stranded too. So each exchange brings home one pack's edits, and leaves those that were typed while it travelled. Over a link that takes seconds.
The test shows when that has no end. If one laptop types, it issues what is left itself, and is back. If two type in one document, each holds stranded changes of the other's, and neither may issue any without a claim.
They were still `rejoining` after eight exchanges, though each edit was home one exchange after it had left. One exchange with no typing ends it.

**No cure has been built.** Parcels cannot give one: a claim's answer takes an exchange, in which more is typed. Recovery would have to let each laptop issue its own changes beside a shipmate's, in causal order.

The base's laptop that brings the edits home also says `rejoining` for some seconds, though it was never removed.
