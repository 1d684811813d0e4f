# Designs that are not in the product

Their commits are in the history, but none of their code is in the tree. Take one up with `git cherry-pick`, since a merge would bring nothing.

