# Designs that are not in the product

Their commits are in the history, but none of their code is in the tree. Take one up with `git cherry-pick`, since a merge would bring nothing.

## Settling by preview

3aeb2672. A choice is worked out apart from its side's quotation, or withheld, and `asides.rs` and `sequels.rs` go. 68 of 73 simulated tests pass.
In seeds 193 and 311002899 of `--crossings`, a choice still deletes a line that only one side added. Only 147 of 311 conflicts offer two choices. Its routes, command and page have never run.
