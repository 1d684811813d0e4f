# A word that was written while it stood elsewhere

`fuzz --corrections` counted a word as written only if an edit brought it into a text that lacked it. In seed 2541273854 an author made "f" while an invented "f" stood
elsewhere, under a conflict. That one was then deleted, and the judge called the author's own invented.

A word now counts as written if the edit makes it stand more often. Of 3,000 seeds from 2541273669, five failed before, and three still do.

**Independent reading,** of the difference in 48a44216: **weaker but right.** Only a word that the author's own edit made is newly excused. The three seeds that still fail are not named here, and were not examined.
