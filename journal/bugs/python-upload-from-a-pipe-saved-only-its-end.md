# Python's `upload` from a pipe saved only its end

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `python_upload_from_a_pipe_saves_only_its_end`
- Test: `an_upload_from_a_pipe_is_whole_after_a_retry`

**How it showed.** The source was `/dev/stdin`, and the peer restarted. `upload` returned, with 883,616 of 2,000,000 bytes.

**Cause.** Each try opened the source again, and a pipe gives its bytes once.

**Fix.** It is opened once. What cannot be read twice is first copied to a temporary file.
