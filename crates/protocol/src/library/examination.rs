//! Reading a disk without running a peer on it: what is damaged, and all the text that is left.

use super::Library;
use super::recovery::OF_A_DOCUMENT;
use crate::api::{Lost, Outcome};
use crate::change::DocId;
use crate::config::Config;
use crate::identity::{Key, Profile};
use crate::store::{Disk, DiskError, Kind, Loss, Slot, Store};
use crate::time::{Time, Wall};
use std::collections::BTreeMap;

pub struct Examination {
    pub loss: Option<Loss>,
    /// Each with the name of its document, if it has one and that is known.
    pub damaged: Vec<(Slot, Option<String>)>,
    /// The bytes of those that hold text, taken before the library mends them.
    remains: Vec<Salvaged>,
    library: Library,
}

pub enum Salvaged {
    /// As its user saw it, as nearly as can be.
    Document { name: String, text: String },
    /// Text that is not in that: the fleet's copy of a document with stranded changes, or what a report holds.
    Loose { name: String, text: String },
    /// The bytes of a damaged slot, among which there may be text.
    Raw { name: String, bytes: Vec<u8> },
}

impl Examination {
    /// It mends as a start does, so the disk should keep its writes to itself.
    pub fn of(disk: Box<dyn Disk>) -> Result<Examination, DiskError> {
        let mut store = Store::open(disk)?;
        let (loss, mut damaged, mut remains) = (store.loss(), Vec::new(), Vec::new());
        for slot in store.find_damaged() {
            let entry = OF_A_DOCUMENT.contains(&slot.kind).then(|| store.try_load(Kind::Entry.slot(slot.number)));
            let name: Option<String> = entry.and_then(Result::ok).flatten();
            if slot.kind != Kind::Receipts {
                let name = name.clone().unwrap_or(format!("{:?} {}", slot.kind, slot.number).to_lowercase());
                remains.push(Salvaged::Raw { name, bytes: store.read_unchecked(slot)? });
            }
            damaged.push((slot, name));
        }
        let (name, site) = Default::default();
        let nobody = Profile { key: Key([0; 32]), name, site, address: None, up_kbit: 1, down_kbit: 1 };
        let library = Library::open(store, &Config::new(nobody), 0, Time::default(), Wall::default());
        Ok(Examination { loss, damaged, remains, library })
    }

    pub fn documents(&self) -> usize {
        self.library.docs().count()
    }

    /// One document at a time, so that they need not fit in memory together.
    pub fn salvage(&mut self) -> impl Iterator<Item = Salvaged> {
        let (docs, reported) = (Vec::from_iter(self.library.docs()), self.library.reported_texts());
        let documents = docs.into_iter().flat_map(|doc| self.library.texts_of(doc));
        documents.chain(reported).chain(self.remains.drain(..))
    }
}

impl Library {
    fn texts_of(&mut self, doc: DocId) -> Vec<Salvaged> {
        let name = self.name(doc).to_string();
        let own = self.stranded.contains_key(&doc).then(|| match self.sound_old_copy(doc) {
            Some(_) => self.old_copy(doc).text(),
            None => self.salvage_text(doc, Vec::new()),
        });
        let fleets = self.fleet_copy(doc).map_or_else(|| self.salvage_text(doc, Vec::new()), |copy| copy.text());
        match own {
            Some(text) if text != fleets => {
                vec![Salvaged::Document { name: name.clone(), text }, Salvaged::Loose { name, text: fleets }]
            }
            _ => vec![Salvaged::Document { name, text: fleets }],
        }
    }

    /// The text that is in reports alone.
    fn reported_texts(&mut self) -> Vec<Salvaged> {
        let refused = self.reports().into_iter().filter(|report| report.outcome == Outcome::Refused);
        let refused = refused.map(|report| (report.doc, report.text));
        let lost = self.losses().filter_map(|loss| match &loss.what {
            Lost::Text(text) | Lost::GivenUp(text) => {
                Some((loss.doc.clone().unwrap_or("nameless".into()), text.clone()))
            }
            _ => None,
        });
        let mut by_name = BTreeMap::<String, String>::new();
        refused.chain(lost).for_each(|(name, text)| *by_name.entry(name).or_default() += &text);
        by_name.into_iter().map(|(name, text)| Salvaged::Loose { name: format!("{name}.reported"), text }).collect()
    }
}
