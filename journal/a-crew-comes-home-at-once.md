# A crew comes home at once

## The problem

In the real `target.toml` the removed ship's edits took 13.5 s at the median, against a floor of 4.5 s. A trace of `scenarios/two-returns.toml` explained 8 s.
The gateway claimed only once a document had caught up, and after a random wait. That claim covered some documents, so a second followed.
The other laptop dialled a hub itself, was admitted by an entry of its own, and could win the claim, after which the gateway waited 5 to 20 s.
