# A newcomer stayed refused for a name that had become free

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools, on real peers
- Cases: `freed_name_is_still_refused`
- Test: `a_newcomer_joins_once_the_bearer_of_its_name_is_renamed` in `crates/daemon/tests/processes/mistakes.rs`

**How it showed.** A laptop was refused since its name was taken. The bearer was renamed, and 15 minutes later it still said "another peer has that name".

**Cause.** Its host asked the council again only when the tickets had changed.

**Fix.** It also asks again when the roster has. A refusal changes neither, so this cannot loop.

**Cost.** One motion for each refused newcomer in contact, at each change of the roster.

**Independent reading.** The case holds on real peers. Read for a loop, and for a change that is missed while a request is pending. Nothing was found.
