# Search left documents and phrases out in silence

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `search_misses_the_best`, `search_hides_documents`, `phrase_with_a_thin_space`
- Test: `every_match_is_counted` in `crates/daemon/src/http/search.rs`

**How it showed.** The log with most matches was not among the first 50. The command line listed 50 of 60. A phrase with a thin space did not find
itself.

**Cause.** Counting stopped at 100, the command line took the default limit, and a question was split at more kinds of space than a phrase could span.

**Fix.** All matches are counted. The command line asks for all documents, and names the damaged ones. Both use the same spaces.

**Cost.** A search for a common word reads each document to its end.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
