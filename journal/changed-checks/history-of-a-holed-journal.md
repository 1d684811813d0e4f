# Changed check: a history that was read from a journal with a hole

By the author of the change.

A fuzz seed zeroed a sector of a journal, and at once read that document's history. The view still had the whole text, and the history ended at the hole, so the fuzzer panicked.

A read that meets damage fails the peer's next glance. A node makes that glance before it answers (`Engine::look`), and so shows nothing of such a history. The fuzzer did not.
`Fleet::read_history` now makes it too, and judges the history only if that succeeds. Every history that a node would show is judged as before.
