# A check of emptyings

`emptying_by_name_spares_an_edited_namesake` lists the trash before each emptying, as an operator now must. It asserts what it did.
It has not had a second reader.
