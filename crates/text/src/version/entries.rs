//! A group's sorted list of streams, which is either in memory or in a [`Pager`]'s file.

use super::entry::Entry;
use super::pager::{Page, Pager};
use std::ops::{Deref, Range};
use std::sync::Arc;

#[derive(Clone)]
pub enum Entries {
    InMemory(Vec<Entry>),
    Paged(Arc<Page>),
}

impl Default for Entries {
    fn default() -> Entries {
        Entries::InMemory(Vec::new())
    }
}

impl Entries {
    #[inline]
    pub fn len(&self) -> usize {
        match self {
            Entries::InMemory(entries) => entries.len(),
            Entries::Paged(page) => page.len,
        }
    }

    /// The first and the last, without reading the file. There must be one.
    pub fn ends(&self) -> [Entry; 2] {
        match self {
            Entries::InMemory(entries) => [entries[0], entries[entries.len() - 1]],
            Entries::Paged(page) => page.ends,
        }
    }

    /// False only if none is by this author. It does not read the file.
    pub fn may_have(&self, author: u16) -> bool {
        match self {
            Entries::InMemory(_) => true,
            Entries::Paged(page) => page.may_have(author),
        }
    }

    #[inline]
    pub fn load(&self) -> Loaded<'_> {
        match self {
            Entries::InMemory(entries) => Loaded::Borrowed(entries),
            Entries::Paged(page) => Loaded::Read(page.read()),
        }
    }

    /// They stay in memory afterwards.
    #[inline]
    pub fn to_mut(&mut self) -> &mut Vec<Entry> {
        if let Entries::Paged(page) = self {
            *self = Entries::InMemory(page.read().to_vec());
        }
        let Entries::InMemory(entries) = self else { unreachable!("they have just been read") };
        entries
    }

    /// They stay in memory if the file cannot be written.
    pub fn page_out(&mut self, group: u16, pager: &Arc<Pager>) {
        if let Entries::InMemory(entries) = self
            && let Some(page) = pager.write(group, entries)
        {
            *self = Entries::Paged(Arc::new(page));
        }
    }
}

pub enum Loaded<'a> {
    Borrowed(&'a [Entry]),
    Read(Arc<[Entry]>),
}

impl Loaded<'_> {
    /// Those in this range of places.
    #[inline]
    pub fn into_range(self, places: Range<usize>) -> impl DoubleEndedIterator<Item = Entry> {
        places.map(move |at| self[at])
    }
}

impl Deref for Loaded<'_> {
    type Target = [Entry];

    #[inline]
    fn deref(&self) -> &[Entry] {
        match self {
            Loaded::Borrowed(entries) => entries,
            Loaded::Read(entries) => entries,
        }
    }
}
