# `import BACKUP --replace` put an archived attachment over the new one with its old name

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Test: `a_restored_export_follows_a_rename_and_spares_what_has_the_old_name`

**How it showed.** `plan.pdf` was renamed after an export, and a new one added. Restoring that export put the new one in the trash, with no warning. If the old name was free, the file was listed twice. Documents followed their renames.

**Cause.** Only a file that had changed since its export was looked for under another name, and only if its old path was free.

**Fix.** With `--replace` each exported file is, whenever its old path no longer has its bytes, and they were not deleted there.

**What failed.** At first a changed file followed too, though its old path was taken. A second independent test emptied the trash, after which a kept copy passed for the rename, and was overwritten.
Where the path is taken, nothing follows now: an unchanged file is passed over with a warning, and a changed one is kept beside.
