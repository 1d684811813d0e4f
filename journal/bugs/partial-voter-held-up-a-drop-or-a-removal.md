# A voter that had chosen few folders held up a drop or a removal for ever

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz --folders`, seeds 419504445 and 3671804723 at d8b544b4
- Test: `a_camp_drops_a_folder_though_a_named_voter_has_chosen_few`, `a_removal_that_would_leave_only_a_voter_with_few_folders_is_answered`

**A drop** needed a majority of all voters, and counted only the rows of full ones. With one partial voter of two that never came. It now needs most of the full voters.

**A removal** of a voter was accepted if a partial voter stayed, but a seat is handed over only to a full member. The motion waited with no reason. It is now refused, as that of the last peer with every folder.
