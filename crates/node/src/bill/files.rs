//! A [`Bill`] on disk, beside the peer's settings, so that it outlasts even the loss of its data.
//!
//! The usage changes with every packet, and is not worth a sync each time. So the last two days go often to a file that is never
//! synced, and which a kill does not harm. All of it goes to another every few minutes, and that bounds what a power cut costs.
//! A start merges the two, and the site's other peers have their copies besides.

use super::rules::Rules;
use super::usage::Extract;
use super::{Bill, Day};
use crate::folder::{Folder, LINK_RULES};
use anyhow::Result;
use driftline_protocol::time::Wall;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

const USAGE: &str = "usage.json";
const RECENT_USAGE: &str = "usage-recent.json";
/// For a metered site. Any other does so only this many times less often.
const RECENT_EVERY: Duration = Duration::from_secs(1);
const ALL_EVERY: Duration = Duration::from_secs(600);
const UNMETERED_SLOWER: u32 = 5;
/// A restart would forget a pause that could not be written, and spend again.
const RULES_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// What a laptop knew of one site means nothing at the next.
#[derive(Serialize, Deserialize)]
struct OfSite<T> {
    site: String,
    value: T,
}

/// Counts merge by the greater, so one that a bad disk had raised would spread over the site, and stay.
#[derive(Serialize, Deserialize)]
struct Checked {
    #[serde(flatten)]
    extract: Extract,
    /// Earlier builds wrote none.
    checksum: Option<String>,
}

impl Checked {
    fn new(extract: Extract) -> Checked {
        let hash = blake3::hash(&serde_json::to_vec(&extract).expect("numbers are JSON"));
        Checked { extract, checksum: Some(hash.to_hex()[..16].into()) }
    }

    fn verify(self, file: &str) -> Option<Extract> {
        let found = Checked::new(self.extract);
        if self.checksum.is_some() && self.checksum != found.checksum {
            tracing::warn!(file, "it fails its checksum; going on without it");
            return None;
        }
        Some(found.extract)
    }
}

pub(crate) struct Files {
    folder: Folder,
    site: String,
    /// With [`Bill::declares_metered`].
    rules: (Rules, bool),
    /// The revision that each file of usage has, and when it was written.
    recent: (u64, Instant),
    all: (u64, Instant),
    /// After a failure.
    not_before: Instant,
    rules_not_before: Instant,
}

impl Files {
    /// Gives the bill all that can be read.
    pub fn open(folder: &Folder, site: &str, bill: &mut Bill) -> Files {
        (bill.rules, bill.declares_metered) = read(folder, LINK_RULES, site).unwrap_or_default();
        for extract in
            [USAGE, RECENT_USAGE].into_iter().filter_map(|file| read::<Checked>(folder, file, site)?.verify(file))
        {
            // The file of all may lack what the other has, which is about to be written over.
            bill.revision += u64::from(bill.usage.merge(&extract).is_some());
        }
        let (rules, now) = ((bill.rules.clone(), bill.declares_metered), Instant::now());
        let mut files = Files {
            folder: folder.clone(),
            site: site.into(),
            rules,
            recent: (0, now),
            all: (0, now),
            not_before: now,
            rules_not_before: now,
        };
        if bill.revision > 1 || !folder.path().join(USAGE).exists() {
            files.close(bill);
        }
        files
    }

    /// Writes what is due. What fails is tried again, since the rules hold whether or not there is room for them.
    pub fn save(&mut self, now: Instant, wall: Wall, bill: &Bill, is_metered: bool) {
        if now >= self.rules_not_before {
            self.save_rules(now, bill);
        }
        if now >= self.not_before
            && let Err(error) = self.try_save(now, wall, bill, if is_metered { 1 } else { UNMETERED_SLOWER })
        {
            tracing::warn!("{error:#}");
            self.not_before = now + 60 * RECENT_EVERY;
        }
    }

    pub fn have_rules_of(&self, bill: &Bill) -> bool {
        self.rules.0 == bill.rules
    }

    fn save_rules(&mut self, now: Instant, bill: &Bill) {
        if (&self.rules.0, self.rules.1) != (&bill.rules, bill.declares_metered) {
            let rules = (bill.rules.clone(), bill.declares_metered);
            match self.folder.write_with_spare(LINK_RULES, &self.json(&rules)) {
                Ok(()) => self.rules = rules,
                Err(error) => {
                    tracing::warn!("{error:#}; a restart would forget the link's newest rules");
                    self.rules_not_before = now + RULES_AGAIN_AFTER;
                }
            }
        }
    }

    fn try_save(&mut self, now: Instant, wall: Wall, bill: &Bill, slower: u32) -> Result<()> {
        let is_due =
            |(revision, at): (u64, Instant), every: Duration| revision != bill.revision && now >= at + every * slower;
        if is_due(self.all, ALL_EVERY) {
            self.save_all(now, bill)?;
        } else if is_due(self.recent, RECENT_EVERY) {
            let recent = Checked::new(bill.usage.since(Day::of(wall).plus(-1)));
            self.folder.write_unsynced(RECENT_USAGE, &self.json(&recent))?;
            self.recent = (bill.revision, now);
        }
        Ok(())
    }

    fn save_all(&mut self, now: Instant, bill: &Bill) -> Result<()> {
        self.folder.write(USAGE, &self.json(&Checked::new(bill.usage.since(Day(0)))))?;
        (self.all, self.recent) = ((bill.revision, now), (bill.revision, now));
        Ok(())
    }

    pub fn close(&mut self, bill: &Bill) {
        self.save_rules(Instant::now(), bill);
        if self.all.0 != bill.revision {
            self.save_all(Instant::now(), bill).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
    }

    fn json(&self, value: &impl Serialize) -> String {
        serde_json::to_string(&OfSite { site: self.site.clone(), value }).expect("numbers are JSON")
    }

    /// Whether that is the text of a file of rules.
    pub fn are_rules(text: &str) -> bool {
        serde_json::from_str::<OfSite<(Rules, bool)>>(text).is_ok()
    }
}

fn read<T: DeserializeOwned>(folder: &Folder, file: &str, site: &str) -> Option<T> {
    folder.path().join(file).exists().then_some(())?;
    let parsed = folder.read(file).and_then(|text| Ok(serde_json::from_str::<OfSite<T>>(&text)?));
    let saved = parsed.inspect_err(|error| tracing::warn!(file, "{error:#}; going on without it")).ok()?;
    (saved.site == site).then_some(saved.value)
}
