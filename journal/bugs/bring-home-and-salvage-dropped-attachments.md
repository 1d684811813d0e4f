# `bring-home` and `doctor --salvage` dropped attachments in silence

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `bring_home_leaves_attachments`, `salvage_leaves_attachments`
- Test: `the_attachments_of_a_forks_abandoned_side_come_home_once_and_its_orders_are_named`, `a_salvage_has_the_attachments_and_an_import_brings_the_unsent_ones`

**How it showed.** After the manual's steps for a fork or a lost key, the link came home and the file did not. Both commands ended with 0.

**Cause.** An examination read only ordinary documents.

**Fix.** It reads the tables and the notes beside the bytes too. `bring-home` [adds their lines](../attachments-in-the-operators-tools.md), and uploads the bytes that this side lacks.
A salvage has unsent files at their paths, and all others in `lost+found`, so that an import revives none that the fleet has deleted.

**Cost.** A salvage needs room for the attachments. Text is written first. A rename or deletion in a folder of format 12 is named, and not made again.
