# Changed checks: a restore with no plans brings no attachment

| Before | Now | Verdict |
|---|---|---|
| `attachments_keep_step_with_what_is_done_to_documents` went back to the start of the present second, with an empty list of plans, and expected the file. | It goes back to a moment after the file was added. With an empty list the file stays in the trash, and with none it comes back. | Stricter. The old expectation was [the bug](../bugs/restore-all-restored-the-wrong-attachments.md), twice: the file had no plan, and might not have existed then. |
| As first written, `retiring_the_holder_drops_a_revoked_voyage` and the two cases `bring_home_forgets_…` could not be run unless `retire` and `bring-home` ended with 0. | They read what the command says, whatever it ends with. | The same verdicts. All three are broken on 0.10.0. |
