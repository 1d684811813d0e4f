# A new log entry ends its own line

`a new entry leaves a line for the one above it, if that is still empty`, in `web/tests/typing.test.ts`, expected the text to end with the second entry's last word. It now expects one line break after that word, since an entry that begins after a line break brings its own. The rest of the pattern is the same.
