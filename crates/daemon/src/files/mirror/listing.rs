//! The peer's documents, kept up to date by their changes alone.

use crate::client::Client;
use crate::http::doc_versions::{DocVersion, DocVersions};
use anyhow::{Result, bail};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, Instant};

/// All of it is fetched this often in any case, as the folder is scanned.
const BETWEEN_WHOLE_LISTS: Duration = Duration::from_secs(900);

#[derive(Default)]
pub struct Listing {
    /// With the time of the last whole list.
    cursor: Option<(String, Instant)>,
    /// By name.
    pub all: Vec<DocVersion>,
    /// Their places in that, by identity.
    places: HashMap<String, usize>,
    /// Those that have changed since the last [`Listing::mark_as_seen`]. None if any may have.
    unseen: Option<HashSet<String>>,
}

impl Listing {
    /// One that `waits` returns when there is news, or else after a while. It may be dropped at any moment.
    pub async fn refresh(&mut self, peer: &Client, waits: bool) -> Result<()> {
        self.cursor.take_if(|(_, since)| since.elapsed() > BETWEEN_WHOLE_LISTS);
        let query = self.cursor.as_ref().map(|(it, _)| format!("?after={it}&wait={waits}")).unwrap_or_default();
        let DocVersions { cursor, all, documents } = peer.get(&format!("/v1/doc-versions{query}")).await?;
        self.cursor = Some((cursor, self.cursor.as_ref().filter(|_| !all).map_or_else(Instant::now, |it| it.1)));
        if all {
            self.places = documents.iter().map(|it| it.identity.clone()).zip(0..).collect();
            (self.all, self.unseen) = (documents, None);
            return Ok(());
        }
        for DocVersion { identity, version, .. } in documents {
            let Some(&at) = self.places.get(&identity) else {
                self.cursor = None;
                bail!("the peer has changed a document that it had not listed");
            };
            self.all[at].version = version;
            self.unseen.iter_mut().for_each(|unseen| _ = unseen.insert(identity.clone()));
        }
        Ok(())
    }

    pub fn get(&self, identity: &str) -> Option<&DocVersion> {
        self.places.get(identity).map(|&at| &self.all[at])
    }

    pub fn has_news(&self) -> bool {
        self.unseen.as_ref().is_none_or(|unseen| !unseen.is_empty())
    }

    /// Those that have changed, and these `others`, by name.
    pub fn news_and<'a>(&'a self, others: impl Iterator<Item = &'a String>) -> Vec<&'a DocVersion> {
        let Some(unseen) = &self.unseen else { return self.all.iter().collect() };
        let places = unseen.iter().chain(others).filter_map(|identity| self.places.get(identity));
        BTreeSet::from_iter(places).into_iter().map(|&at| &self.all[at]).collect()
    }

    pub fn mark_as_seen(&mut self) {
        self.unseen = Some(HashSet::new());
    }
}
