# Two more ways in which entries of a log conflicted

- Class: promise
- State: mended
- Found by: `fuzz --logs`, seeds 4100000886 and 4100000628, which fail at 29b24160
- Cases: none
- Test: `a_first_text_that_another_has_gone_on_with_and_the_middle_of_an_entry_raise_nothing`

| How it showed | Cause | Fix |
|---|---|---|
| A late entry landed right under a log's title. | Another peer had taken over the first text's seal, as ordinary lines with a heading. | That seal is then of an entry. |
| Two entries shared routine lines, and one had been typed over a restart. | Its first part was not known to be of an entry, whose closing line break lay further down. | That break is looked for below it. |
