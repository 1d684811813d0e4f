//! The attachments of a disk that is not running: a fork's abandoned side, a folder without its key, or data that was set aside.

use super::{Attachments, Files, State, blocking, disk_problem};
use crate::Blob;
use crate::catalog::{self, Catalog, Changes, Entry, Homecoming, Row, TABLE};
use crate::store::{Disk, Note};
use driftline_node::Folder;
use driftline_node::disk::{BadPages, ScratchDisk};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::Firmness;
use driftline_protocol::identity::Key;
use driftline_protocol::selection::{Selection, folder_of};
use driftline_protocol::{Examination, OldLine};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

/// Lies in a `captured-*` folder once its changes to attachments have been made again.
const CAME_HOME: &str = "attachments-came-home";
const TRY_AGAIN: Duration = Duration::from_secs(10);

/// What an old disk lists.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OldList {
    /// Those that stand in its tables, and those that tell of renames.
    lines: Vec<OldLine>,
    /// As its owner first added them. They count for the entries that have no other line.
    additions: Vec<String>,
}

/// An old disk's attachments. Reading them changes nothing there.
pub struct OldFiles {
    /// For [`Attachments::bring_home`].
    pub list: OldList,
    /// The folders whose tables cannot be read.
    pub damaged: Vec<String>,
    catalog: Catalog,
    disk: Files,
    whole: BTreeSet<Blob>,
    /// They were added at that site, and no other is known to have had them.
    unsent: BTreeSet<Blob>,
}

/// The bytes of one attachment on an old disk.
pub struct OldFile {
    /// Its path in the fleet, or else what its bytes are called.
    pub name: String,
    /// What they should be.
    pub blob: Blob,
    /// Where they are. None if there are none.
    pub bytes: Option<PathBuf>,
    /// It is listed, and the fleet may have no other copy, or may not have heard of it.
    pub is_unsent: bool,
}

impl OldFiles {
    /// Without an `examination`, only the notes beside the bytes name them.
    pub fn read(examination: Option<&mut Examination>, folder: &Folder) -> io::Result<OldFiles> {
        let tables = examination.map(|it| it.tables(TABLE)).unwrap_or_default();
        let damaged = tables.iter().filter(|it| it.1.is_none()).filter_map(|it| it.0.clone()).collect();
        let row =
            |it: &OldLine| Row { text: it.text.clone(), is_operators: it.is_operators, firmness: Firmness::Loose };
        let rows = tables.iter().map(|(of, lines)| (of.clone(), lines.as_ref().map(|it| it.iter().map(row).collect())));
        let mut catalog = Catalog::default();
        catalog.read(rows.collect(), &Selection::ALL);
        let standing = HashSet::<&str>::from_iter(catalog.standing_lines());
        let lines = tables
            .into_iter()
            .flat_map(|it| it.1)
            .flatten()
            .filter(|it| standing.contains(&*it.text) || Catalog::folder_of_a_move(&it.text).is_some());
        let (mut list, disk) = (OldList { lines: lines.collect(), additions: Vec::new() }, Files::of(folder));
        let [mut whole, mut unsent, mut sent] = [(); 3].map(|()| BTreeSet::new());
        for name in disk.list()? {
            let (stem, ending) = name.split_once('.').unwrap_or((&name, ""));
            let Some(blob) = Blob::parse(stem) else { continue };
            match Note::parse(ending) {
                None if ending.is_empty() => _ = whole.insert(blob),
                Some(Note::Delivered(_)) => _ = sent.insert(blob),
                Some(Note::Added(_) | Note::Carried) => {
                    unsent.insert(blob);
                    let entry = fs::read_to_string(disk.path(&name)).ok().and_then(|line| Entry::parse(&line));
                    list.additions.extend(entry.map(|it| it.line()));
                }
                _ => {}
            }
        }
        Ok(OldFiles { list, damaged, catalog, disk, whole, unsent: &unsent - &sent })
    }

    /// Where all its bytes are, if they are on that disk.
    pub fn bytes_of(&self, blob: Blob) -> Option<PathBuf> {
        self.whole.contains(&blob).then(|| self.disk.path(&blob.to_string()))
    }

    /// All but previews, and what an operator has emptied the trash of.
    pub fn all(&self) -> Vec<OldFile> {
        let catalog = &self.catalog;
        let additions = self.list.additions.iter().filter_map(|it| Entry::parse(it));
        let additions = Vec::from_iter(additions.filter(|it| !catalog.has_a_trace_of(it)));
        let live = catalog.live().iter().map(|(path, file)| (path.clone(), file.entry()));
        let trash = catalog.trash().values().map(|file| (format!("trash/{}", file.entry().path), file.entry()));
        let file = |name, blob: Blob, is_unsent| {
            let bytes = self.bytes_of(blob);
            (bytes.is_some() || blob.size() == 0).then_some(OldFile { name, blob, bytes, is_unsent })
        };
        let uncut = self.list.lines.iter().filter(|it| !it.is_cut).filter_map(|it| Entry::parse(&it.text));
        let uncut = HashSet::<u64>::from_iter(uncut.map(|it| it.id));
        let own = HashSet::<u64>::from_iter(self.list.additions.iter().filter_map(|it| Some(Entry::parse(it)?.id)));
        // An empty file has no note.
        let is_unheard_of =
            |it: &Entry| uncut.contains(&it.id) && (own.contains(&it.id) || it.contents.file.size() == 0);
        let (mut all, mut nameless) = (Vec::new(), self.whole.clone());
        for (name, entry) in live.chain(additions.iter().map(|it| (it.path.clone(), it))).chain(trash) {
            let (contents, is_live) = (entry.contents, entry.state == catalog::State::Live);
            let is_unsent = |blob| is_live && self.unsent.contains(&blob);
            contents.blobs().for_each(|blob| _ = nameless.remove(&blob));
            all.extend(contents.original.and_then(|blob| file(format!("originals/{name}"), blob, is_unsent(blob))));
            all.extend(file(name, contents.file, is_unsent(contents.file) || is_live && is_unheard_of(entry)));
        }
        let nameless = nameless.into_iter().filter(|&it| catalog.orders(it).is_empty());
        all.extend(nameless.filter_map(|blob| file(blob.to_string(), blob, false)));
        all
    }
}

/// The lines that tell of renames, by folder.
type Moves = BTreeMap<String, Vec<String>>;

impl OldList {
    fn moves(&self, is_admitted: impl Fn(Option<Key>) -> bool) -> Moves {
        let mut moves = Moves::new();
        for OldLine { text, .. } in self.lines.iter().filter(|it| is_admitted(it.author)) {
            Catalog::folder_of_a_move(text).into_iter().for_each(|it| moves.entry(it).or_default().push(text.clone()));
        }
        moves
    }

    /// For a disk whose owner may be revoked.
    pub fn without_additions(self) -> OldList {
        OldList { additions: Vec::new(), ..self }
    }

    /// The lines whose authors pass the test, and the additions that nothing else here or among those tells of.
    fn admitted(&self, catalog: &Catalog, is_admitted: impl Fn(Option<Key>) -> bool) -> Vec<(Entry, String)> {
        let parsed = |line: &String| Some((Entry::parse(line)?, line.clone()));
        let mut all =
            Vec::from_iter(self.lines.iter().filter(|it| is_admitted(it.author)).filter_map(|it| parsed(&it.text)));
        let ids = HashSet::<u64>::from_iter(all.iter().map(|it| it.0.id));
        let additions = self.additions.iter().filter_map(parsed);
        all.extend(additions.filter(|(it, _)| !ids.contains(&it.id) && !catalog.has_a_trace_of(it)));
        all
    }
}

/// What [`Attachments::bring_home`] has done.
#[derive(Default)]
pub struct BroughtFiles {
    /// The entries that were news here.
    pub news: Vec<(Entry, Homecoming)>,
    /// The folders whose tables could not be changed.
    pub refused: Vec<(String, Problem)>,
}

impl Attachments {
    async fn admitted(
        &self,
        list: OldList,
        is_admitted: impl Fn(Option<Key>) -> bool + Send + 'static,
    ) -> Result<Vec<(Entry, String)>, Problem> {
        let look = self.look(move |state, standing| match standing.is_complete && standing.is_current {
            true => Ok(list.admitted(state.keeper.catalog(), is_admitted)),
            false => Err(Code::Joining.because("this peer's list of attachments is damaged, or still arriving")),
        });
        look.await
    }

    /// The blobs of the `list` that this peer would keep and lacks, each with its file's path. No line of the `revoked` counts.
    pub async fn lacking(&self, list: OldList, revoked: Vec<Key>) -> Result<BTreeMap<Blob, String>, Problem> {
        let lines = self.admitted(list, move |author| author.is_some_and(|it| !revoked.contains(&it))).await?;
        let look = self.look(move |State { keeper, .. }, standing| {
            let entries = lines.iter().map(|it| &it.0);
            let kept = entries.filter(|it| it.state != catalog::State::Emptied && standing.chosen.has_name(&it.path));
            let blobs = kept.flat_map(|entry| entry.contents.blobs().map(move |blob| (blob, entry)));
            let is_lacking = |(blob, entry): &(Blob, &Entry)| {
                !keeper.store().is_whole(*blob)
                    && (keeper.catalog().keeps(*blob) || !keeper.catalog().has_a_trace_of(entry))
            };
            Ok(blobs.filter(is_lacking).map(|(blob, entry)| (blob, entry.path.clone())).collect())
        });
        look.await
    }

    /// Adds the lines that are news here, and then takes the [lacking](Attachments::lacking) bytes from the uploads that are
    /// [held](Attachments::hold). If it `keeps_files`, none of this side goes to the trash.
    pub async fn bring_home(
        &self,
        list: OldList,
        revoked: Vec<Key>,
        keeps_files: bool,
    ) -> Result<BroughtFiles, Problem> {
        let is_admitted = move |author: Option<Key>| author.is_some_and(|it| !revoked.contains(&it));
        let moves = list.moves(&is_admitted);
        let lines = self.admitted(list, is_admitted).await?;
        let brought = self.bring_lines(&lines, moves, keeps_files).await;
        let (ids, uploads) = (HashSet::<u64>::from_iter(lines.iter().map(|it| it.0.id)), self.held_uploads().clone());
        let drafts = BTreeMap::from_iter(uploads.iter().map(|it| (it.blob(), it.draft.clone())));
        let take_in = self.step(move |State { keeper, .. }| {
            let files = keeper.catalog().live().values().chain(keeper.catalog().trash().values());
            let entries = Vec::from_iter(files.flat_map(|it| it.entries()).filter(|it| ids.contains(&it.id)).cloned());
            let mut taken = BTreeSet::new();
            for entry in entries {
                let lacking = entry.contents.blobs().filter(|&it| !keeper.store().is_whole(it));
                let drafts = Vec::from_iter(lacking.filter_map(|it| drafts.get(&it)).cloned());
                if !drafts.is_empty() {
                    keeper.take_in(&entry, &drafts)?;
                    taken.extend(drafts.iter().map(|it| it.blob));
                }
            }
            Ok(taken)
        });
        let taken = take_in.await.map_err(disk_problem)?;
        self.held_uploads().retain(|it| !taken.contains(&it.blob()));
        Ok(brought)
    }

    /// One folder at a time, so that one which is protected or not held stops no other.
    async fn bring_lines(&self, lines: &[(Entry, String)], moves: Moves, keeps_files: bool) -> BroughtFiles {
        let (mut by_folder, mut brought) = (BTreeMap::<String, Vec<String>>::new(), BroughtFiles::default());
        for (entry, line) in lines {
            by_folder.entry(folder_of(&entry.path).into()).or_default().push(line.clone());
        }
        for (folder, lines) in by_folder {
            match self.change(false, move |changes, _| Ok(changes.bring_home(&lines, keeps_files))).await {
                Ok(news) => brought.news.extend(news),
                Err(problem) => brought.refused.push((folder, problem)),
            }
        }
        // They come last, or the files that the other side has moved itself would set out to follow.
        for (folder, moves) in moves {
            let plan = move |changes: &mut Changes, _: &Catalog| {
                changes.bring_moves_home(&moves);
                Ok(())
            };
            if let Err(problem) = self.change(false, plan).await
                && brought.refused.iter().all(|it| it.0 != folder)
            {
                brought.refused.push((folder, problem));
            }
        }
        brought
    }

    /// Makes this peer's own changes again, from the data in `place`.
    async fn replay(&self, folder: &Folder, place: &Path) -> Result<(), Problem> {
        let me = self.0.engine.glance(|node| {
            let is_ready = node.peer.is_confirmed() && node.peer.health().behind == 0;
            is_ready.then_some(node.profile.key).ok_or_else(|| Code::Joining.because("this peer is catching up"))
        });
        let (me, folder, data) = (me.await?, folder.clone(), place.join("data"));
        // The old data is read only once that can be of use.
        self.admitted(OldList::default(), |_| false).await?;
        let read = blocking(move || {
            let disk = ScratchDisk::open_without(&data, &BadPages::default()).map_err(io::Error::other)?;
            OldFiles::read(Some(&mut Examination::of(Box::new(disk)).map_err(io::Error::other)?), &folder)
        });
        // Its additions have their notes, by which they are listed again unless a line tells of them.
        let read = read.await.inspect_err(|error| tracing::warn!("cannot read {}: {error}", place.display()));
        let list = read.map(|it| it.list).unwrap_or_default().without_additions();
        let moves = list.moves(|author| author == Some(me));
        let lines = self.admitted(list, move |author| author == Some(me)).await?;
        for (folder, problem) in self.bring_lines(&lines, moves, false).await.refused {
            if problem.status >= 500 {
                return Err(problem);
            }
            tracing::warn!(folder, "changes to attachments there could not be made again: {}", problem.detail);
        }
        fs::write(place.join(CAME_HOME), "").map_err(disk_problem)
    }
}

/// After this peer has left a revoked operator's council, makes its changes to attachments again. Runs until the engine stops.
pub(super) async fn replay_captured(attachments: Attachments, folder: Folder, clock_scale: f64) {
    let Ok(mut edition) = attachments.0.engine.follow_tables().await else { return };
    loop {
        let mut is_done = true;
        for place in Vec::from_iter(folder.captured().filter(|it| !it.join(CAME_HOME).exists())) {
            match attachments.replay(&folder, &place).await {
                Err(problem) if problem.code == Code::Stopping => return,
                outcome => is_done &= outcome.is_ok(),
            }
        }
        // Setting the data aside empties the tables. The pause spares a busy peer a look at its folder for each change.
        if is_done && edition.changed().await.is_err() {
            return;
        }
        tokio::time::sleep(TRY_AGAIN.div_f64(clock_scale)).await;
    }
}
