# Checks that changed with the last fixes for carriers and crews

- **`known_issue_a_refused_preview_stops_other_documents`** replayed voyage 3975837892, and expected `APART`. [That bug](../bugs/refused-preview-stops-other-documents.md) is mended, and the voyage passes.
  The script `a_refused_preview_holds_up_no_other_document` takes its place. It fails without the fix, and allows an edit 20 s where the voyage allowed minutes.
- **`retired_carrier_keeps_a_thiefs_edit`** and **`carrier_outlives_the_councils_ship`** have left `open.txt`, and must now hold. The cases are unchanged.

## The verdict of a reader who wrote neither change

**Both are as strict.** The script fails with the fix taken out, and the voyage passes. The script also demands that the preview is refused just once, which the voyage did not.
`chores.py` is unchanged since the two cases were added, and both hold on real peers.
