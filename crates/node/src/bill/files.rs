//! A [`Bill`] on disk, beside the peer's settings, so that it outlasts even the loss of its data.
//!
//! The usage changes with every packet, and is not worth a sync each time. So the last two days go often to a file that is never
//! synced, and which a kill does not harm. All of it goes to another every few minutes, and that bounds what a power cut costs.
//! A start merges the two, and the site's other peers have their copies besides.

use super::rules::Rules;
use super::usage::Extract;
use super::{Bill, Day};
use crate::files::{self, Owned};
use crate::folder::{Folder, LINK_RULES, RECENT_USAGE, USAGE};
use anyhow::Result;
use driftline_protocol::time::Wall;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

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
    /// Where the usage is.
    disk: Box<dyn files::Folder + Send>,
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
        Files::open_on(Box::new(Owned(folder.clone())), folder, site, bill)
    }

    fn open_on(disk: Box<dyn files::Folder + Send>, folder: &Folder, site: &str, bill: &mut Bill) -> Files {
        let rules = folder.path().join(LINK_RULES).exists().then(|| folder.read(LINK_RULES).map(String::into_bytes));
        let contents = |file| disk.contents(file).map_err(anyhow::Error::from).transpose();
        let has_usage = contents(USAGE).is_some();
        (bill.rules, bill.declares_metered) = parse(rules, LINK_RULES, site).unwrap_or_default();
        for extract in [USAGE, RECENT_USAGE]
            .into_iter()
            .filter_map(|file| parse::<Checked>(contents(file), file, site)?.verify(file))
        {
            // The file of all may lack what the other has, which is about to be written over.
            bill.revision += u64::from(bill.usage.merge(&extract).is_some());
        }
        let (rules, now) = ((bill.rules.clone(), bill.declares_metered), Instant::now());
        let mut files = Files {
            folder: folder.clone(),
            disk,
            site: site.into(),
            rules,
            recent: (0, now),
            all: (0, now),
            not_before: now,
            rules_not_before: now,
        };
        if bill.revision > 1 || !has_usage {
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
            self.disk.overwrite(RECENT_USAGE, &self.json(&recent))?;
            self.recent = (bill.revision, now);
        }
        Ok(())
    }

    fn save_all(&mut self, now: Instant, bill: &Bill) -> Result<()> {
        self.disk.replace(USAGE, self.json(&Checked::new(bill.usage.since(Day(0)))).as_bytes(), true)?;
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

fn parse<T: DeserializeOwned>(contents: Option<Result<Vec<u8>>>, file: &str, site: &str) -> Option<T> {
    let parsed = contents?.and_then(|bytes| Ok(serde_json::from_slice::<OfSite<T>>(&bytes)?));
    let saved = parsed.inspect_err(|error| tracing::warn!(file, "{error:#}; going on without it")).ok()?;
    (saved.site == site).then_some(saved.value)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chronicle::oracle::drive::Drive;
    use driftline_protocol::identity::Key;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn no_crash_or_failing_call_takes_a_count_that_was_saved_or_makes_one_up() {
        let (home, wall) = (tempfile::tempdir().unwrap(), Wall { unix_seconds: 1_798_761_600 });
        for seed in 0..300 {
            let (rng, drive) = (&mut SmallRng::seed_from_u64(seed), Drive::default());
            // What has been counted, what a kill must leave, and what a power cut must.
            let (mut counted, mut written, mut synced) = (0, 0, 0);
            for _ in 0..10 {
                let mut bill = Bill::new(&Key([1; 32]), Default::default());
                let mut files = Files::open_on(Box::new(drive.clone()), &Folder::new(home.path()), "hut", &mut bill);
                assert!((written..=counted).contains(&bill.month_bytes(wall)), "seed {seed}");
                let mut now = Instant::now();
                for _ in 0..rng.random_range(1..8) {
                    let (is_sound, is_long) = (rng.random_ratio(2, 3), rng.random());
                    drive.state().calls_left = (!is_sound).then(|| rng.random_range(0..6));
                    now += if is_long { ALL_EVERY } else { 60 * RECENT_EVERY };
                    bill.count(wall, 100);
                    files.save(now, wall, &bill, true);
                    counted = bill.month_bytes(wall);
                    if is_sound {
                        (written, synced) = (counted, if is_long { counted } else { synced });
                    }
                }
                drive.state().calls_left = None;
                if rng.random() {
                    drive.state().cut_the_power(rng);
                    written = synced;
                }
            }
        }
    }
}
