//! The text engine alone. Two copies are edited apart, swap their edits as bytes, agree, and then forget what was deleted.
//!
//!     cargo run --example two_copies

use driftline_text::{Document, Edit, Error, Id, StreamId, Version};

/// A document, and the id that its author will use next. No two authors may share a stream.
struct Replica {
    document: Document,
    next: Id,
}

impl Replica {
    fn new(stream: u64) -> Replica {
        Replica { document: Document::new(), next: Id { stream: StreamId(stream), counter: 0 } }
    }

    fn edit(&mut self, change: impl FnOnce(&mut Document, Id) -> Result<Edit, Error>) -> Result<Edit, Error> {
        let edit = change(&mut self.document, self.next)?;
        self.next = edit.span().end();
        Ok(edit)
    }

    /// Each edit must come after those that its author had seen. Carrying the bytes is up to the program.
    fn receive(&mut self, edit: &Edit) -> Result<(), Error> {
        let mut bytes = Vec::new();
        edit.encode(&mut bytes);
        self.document.apply(&Edit::decode(&bytes)?)
    }
}

fn main() -> Result<(), Error> {
    let (mut base, mut ship) = (Replica::new(1), Replica::new(2));
    let first = base.edit(|document, id| document.insert(id, 0, "wind 40 kn, fog"))?;
    ship.receive(&first)?;

    // The link is down, and both go on typing.
    let ashore = base.edit(|document, id| document.insert(id, 5, "NW "))?;
    let at_sea = ship.edit(|document, id| document.delete(id, 10, 5))?;
    base.receive(&at_sea)?;
    ship.receive(&ashore)?;
    assert_eq!([base.document.text(), ship.document.text()], ["wind NW 40 kn"; 2]);
    println!("both read {:?}, and keep {} markers of deleted text", base.document.text(), base.document.markers());

    // Once every copy has an edit, and all that was typed before it arrived there, its markers can go.
    let stable: Version = [first, ashore, at_sea].iter().map(Edit::span).collect();
    base.document.purge(&stable);
    assert_eq!(base.document.markers(), 0);

    let snapshot = base.document.snapshot();
    println!("after cleanup there are none, and a snapshot takes {} bytes", snapshot.len());
    assert_eq!(Document::from_snapshot(snapshot)?.text(), "wind NW 40 kn");
    Ok(())
}

#[test]
fn it_runs() -> Result<(), Error> {
    main()
}
