# The collisions that a camp must list

The simulator compares a partial peer's collisions with those of a full one, within its folders (`rigs/lab/src/fleet/names.rs`).
"Within" went by the winning name, and so demanded [the bug](../bugs/camp-is-not-told-of-a-lost-rename.md). It now goes by any of the names, so a camp must list all that it had to, and more.
The filter is the product's own `Collision::within`, so a scripted test in `camps.rs` checks that by itself.
