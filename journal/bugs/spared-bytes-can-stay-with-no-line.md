# The bytes of an emptied attachment can stay for good, with no line

- Class: promise
- State: open
- Found by: the oracle of attachments, in one of 6,000 stories with parcels
- Cases: none
- Test: `known_issue_bytes_that_were_spared_can_stay_though_no_line_has_them`

**How it shows.** At rest three peers keep bytes that no list or trash has, so nobody can empty them again. Nothing is lost.

**Cause.** Each has noted that the bytes were listed again after the last proof. That line has since gone without an emptying. How it went has not been traced.
