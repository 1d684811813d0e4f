# History's oracle

- **A clock that is set back.** No answer was owed for a time up to the one from which it was set. That now reaches ten seconds further, since the peer reads its clock only so often, and cannot know when in between it was set.
