# `restart_beside_a_slow_return` asks each document whether it is confirmed

The case demanded that two peers be `confirmed` as a whole while a ship in contact had an edit that they lacked. That is [a wrong answer](../bugs/confirmed-without-text-in-another-branch.md), which another test forbids.

It now demands, in the same time, that the document which the ship has not edited be confirmed. It also demands what it had only noted: that `import --replace` works, and that `status` names the ship.
The edited document must not be confirmed without the edit.
