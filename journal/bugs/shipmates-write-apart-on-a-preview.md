# Shipmates do not see each other's edits if the link drops during a preview

- Class: promise
- State: open
- Cases: none
- Test: the story `preview_drop` in `rigs/stories`, which fails in about four runs of ten

**How it showed.** For 15 minutes neither of two members on one network got the other's edits to that document. They came once the link was back.

**Cause.** The laptop that has only a preview cannot give the other a base, and their changes may name markers that it lacks.

**Tried.** Nothing yet. A preview could be passed on as it is.
