//! What the latest previews of `restore --all` showed, for clients that ask twice and keep nothing in between, as the
//! command does. They are on disk, since a restore with no preview is not held to one.

use driftline_node::Folder;
use driftline_node::problem::{Code, Problem};
use std::collections::HashSet;
use std::sync::Arc;
use tokio::sync::Mutex;

const KEPT: usize = 8;

/// Each names one change to one text.
pub(super) type Plans = HashSet<String>;

#[derive(Clone)]
pub(super) struct Previews(Arc<Mutex<Folder>>);

impl Previews {
    pub fn new(folder: Folder) -> Previews {
        Previews(Arc::new(Mutex::new(folder)))
    }

    /// Takes the place of an earlier preview of that `time`, and of a file that cannot be read.
    pub async fn note(&self, time: u64, plans: Plans) -> Result<(), Problem> {
        let folder = self.0.lock().await;
        let mut all = newest_first(&folder).unwrap_or_default();
        all.retain(|it| it.0 != time);
        all.insert(0, (time, plans));
        all.truncate(KEPT);
        let saved = folder.save_previews(&serde_json::to_string(&all).expect("numbers and strings are JSON"));
        saved.map_err(|error| Code::DiskFailed.because(format!("the preview could not be kept: {error:#}")))
    }

    pub async fn plans_for(&self, time: u64) -> Result<Option<Plans>, Problem> {
        let all = newest_first(&*self.0.lock().await).map_err(|error| {
            Code::Unconfirmed.because(format!("the last preview cannot be read ({error:#}); preview again"))
        })?;
        Ok(all.into_iter().find(|it| it.0 == time).map(|it| it.1))
    }
}

fn newest_first(folder: &Folder) -> anyhow::Result<Vec<(u64, Plans)>> {
    Ok(folder.previews()?.map(|text| serde_json::from_str(&text)).transpose()?.unwrap_or_default())
}
