//! An attachment, as clients see it.

use crate::cli::words::count;
use crate::http::warnings::{Topic, Warning};
use driftline_attachments::catalog::{self, Entry};
use driftline_attachments::driver::State;
use driftline_attachments::keeper::Progress;
use driftline_attachments::store::Note;
use driftline_attachments::{Blob, Reach};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The rest are told as these are settled.
const CROSSINGS_TOLD: usize = 5;
/// For so long a file is told of that was deleted while it was moved. Whoever wants to keep it need do nothing.
const KEPT_IS_TOLD_SECONDS: u64 = 28 * 86_400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum FileState {
    Here,
    /// A neighbour is sending it, or will when its turn comes.
    Fetching,
    /// It would cross a metered link, and nobody here has asked for it.
    OnRequest,
    /// No peer in reach has it, or the link is paused or near its budget.
    Waiting,
    /// The disk is too full for it.
    NoRoom,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum FileReach {
    ThisPeer,
    ThisSite,
    AnotherSite,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum FileHold {
    /// What is left of it is for text.
    Budget,
    /// The link is paused, or outside its schedule.
    Silence,
}

/// A preview, or an original.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = FilePart)]
pub struct Part {
    pub size: u64,
    pub hash: String,
    pub here: bool,
    pub received: u64,
    pub state: FileState,
    /// With `waiting`: what keeps it off this site's link, if anything does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub held_by: Option<FileHold>,
    /// How far it has got, if it was added on this peer, or is here and may be at no other site.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub reach: Option<FileReach>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct File {
    pub path: String,
    pub size: u64,
    /// BLAKE3, in hexadecimal.
    pub hash: String,
    /// All of it is on this peer.
    pub here: bool,
    /// How many of its bytes are.
    pub received: u64,
    pub state: FileState,
    /// With `waiting`: what keeps it off this site's link, if anything does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub held_by: Option<FileHold>,
    /// The peer that added it.
    pub by: String,
    /// When, on that peer's clock.
    pub at: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub preview: Option<Part>,
    /// What it was before it was shrunk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub original: Option<Part>,
    /// Of a picture, in pixels, by its header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub width: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub height: Option<u32>,
    /// This and another were put at that path while their authors were apart, and the other has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub rival_of: Option<String>,
    /// It is not here, and this operator emptied the trash of it before hearing that it was still wanted. It may never come.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub emptied_by: Option<String>,
    /// How far it has got, if it was added on this peer, or is here and may be at no other site.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub reach: Option<FileReach>,
    /// With `reach`: how many of its bytes have left this peer for another site.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub sent: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Files {
    /// Differs whenever the rest does.
    pub version: String,
    pub files: Vec<File>,
    /// False while a folder's list is damaged or still arriving. A file that is not listed may then exist all the same.
    pub complete: bool,
    /// Of one attachment, in bytes.
    pub max_size: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileSummary {
    pub count: usize,
    pub here: usize,
    pub bytes_here: u64,
    pub fetching: usize,
    pub no_room: usize,
    /// Here, and not known to be at another site, whoever added them and whether or not they are listed. Originals count apart from their files.
    /// In a fleet of one site, those that no other member is known to have.
    pub only_here: usize,
    /// How many of those were added on this peer.
    #[serde(default)]
    pub only_here_own: usize,
    pub only_here_bytes: u64,
    /// How much of that has left for another site.
    pub sent_bytes: u64,
    /// Those that have a `rival_of`.
    pub rivals: usize,
    /// Those that have an `emptied_by`.
    pub emptied: usize,
    /// Where a file was moved to, and where it was replaced by someone who had not heard of that.
    #[serde(skip)]
    crossed: Vec<(String, String)>,
    /// Whole sentences, each of which names a file.
    #[serde(skip)]
    notices: Vec<String>,
}

pub(super) fn name_of(state: &State, entry: &Entry) -> String {
    state.names.get(&entry.stamp.by).cloned().unwrap_or_default()
}

fn emptying<'a>(State { keeper, .. }: &'a State, file: &catalog::File) -> Option<&'a Entry> {
    let emptying = |entry: &Entry| keeper.catalog().emptying_of(entry.id);
    let is_at_stake = matches!(keeper.progress(file.entry().contents.file), Progress::Waiting | Progress::OnRequest);
    // An entry that was added since has an author with the bytes.
    emptying(file.entry()).filter(|_| is_at_stake && file.entries().all(|it| emptying(it).is_some()))
}

impl Part {
    fn of(State { keeper, is_silent, .. }: &State, blob: Blob) -> Part {
        let state = match keeper.progress(blob) {
            Progress::Here => FileState::Here,
            Progress::Fetching => FileState::Fetching,
            Progress::OnRequest => FileState::OnRequest,
            Progress::Waiting => FileState::Waiting,
            Progress::NoRoom => FileState::NoRoom,
        };
        let reach = keeper.reach(blob).map(|reach| match reach {
            Reach::ThisPeer => FileReach::ThisPeer,
            Reach::ThisSite => FileReach::ThisSite,
            Reach::AnotherSite => FileReach::AnotherSite,
        });
        let (hash, received) = (blob.hash().to_string(), keeper.store().held_bytes(blob));
        let hold = keeper.is_near_budget().then_some(FileHold::Budget).or(is_silent.then_some(FileHold::Silence));
        let held_by = hold.filter(|_| state == FileState::Waiting);
        Part { size: blob.size(), hash, here: state == FileState::Here, received, state, held_by, reach }
    }
}

impl File {
    pub(super) fn of(all: &State, path: &str, file: &catalog::File) -> File {
        let as_added = Entry { stamp: file.added(), ..file.entry().clone() };
        File { emptied_by: emptying(all, file).map(|it| name_of(all, it)), ..File::of_entry(all, path, &as_added) }
    }

    pub(super) fn of_entry(all: &State, path: &str, entry @ Entry { contents, .. }: &Entry) -> File {
        let Part { size, hash, here, received, state, held_by, reach } = Part::of(all, contents.file);
        let sent = |reach| if reach == FileReach::AnotherSite { size } else { all.keeper.sent_bytes(contents.file) };
        File {
            path: path.into(),
            size,
            hash,
            here,
            received,
            state,
            held_by,
            by: name_of(all, entry),
            at: entry.stamp.at,
            preview: contents.preview.map(|blob| Part::of(all, blob)),
            original: contents.original.map(|blob| Part::of(all, blob)),
            width: contents.pixels.map(|(width, _)| width),
            height: contents.pixels.map(|(_, height)| height),
            rival_of: (entry.path != path).then(|| entry.path.clone()),
            emptied_by: None,
            reach,
            sent: reach.map(sent),
        }
    }
}

impl FileSummary {
    pub(in crate::http) fn warnings(&self) -> impl Iterator<Item = Warning> + use<> {
        let all = [
            (self.no_room, "The disk has no room for", "Text goes on as usual."),
            (
                self.emptied,
                "An operator emptied the trash of files that others still wanted, and no peer in reach has",
                "Add each again, or remove it.",
            ),
        ];
        let counted = all.into_iter().filter(|&(files, ..)| files > 0);
        let counted = counted.map(|(files, what, advice)| format!("{what} {}. {advice}", count(files, "attachment")));
        let crossed = self.crossed.iter().take(CROSSINGS_TOLD).map(|(old, new)| {
            format!("{old} is out of date: it was moved there while someone replaced it at {new}. Remove it, and move the newer one there.")
        });
        Vec::from_iter(counted.chain(crossed).chain(self.notices.iter().cloned()))
            .into_iter()
            .map(|text| Warning { topic: Topic::Attachments, text })
    }

    pub(super) fn of(state @ State { keeper, .. }: &State) -> FileSummary {
        let mut sum = FileSummary { crossed: keeper.catalog().out_of_date(), ..FileSummary::default() };
        let rivals = keeper.catalog().rivals().map(|(path, file)| {
            let wanted = &file.entry().path;
            format!("People who were apart put two files at {wanted}, so one is listed as {path}. Remove or rename either, and the other has the name.")
        });
        let kept = keeper
            .catalog()
            .kept_by_a_move()
            .filter(|(_, it)| state.now.saturating_sub(it.stamp.at) < KEPT_IS_TOLD_SECONDS);
        let kept = kept.map(|(listed, deleted)| {
            let (by, old, new) = (name_of(state, deleted), &deleted.path, &listed.path);
            format!("{by} deleted {old} while someone moved it, so it is still listed as {new}. Remove that if it is not wanted.")
        });
        sum.notices = rivals.take(CROSSINGS_TOLD).chain(kept.take(CROSSINGS_TOLD)).collect();
        for (path, file) in keeper.catalog().live() {
            let Entry { contents, path: wanted, .. } = file.entry();
            let progress = keeper.progress(contents.file);
            sum.count += 1;
            sum.here += usize::from(progress == Progress::Here);
            sum.bytes_here += keeper.store().held_bytes(contents.file);
            sum.fetching += usize::from(progress == Progress::Fetching);
            sum.no_room += usize::from(progress == Progress::NoRoom);
            sum.rivals += usize::from(path != wanted);
            sum.emptied += usize::from(progress != Progress::Here && emptying(state, file).is_some());
        }
        for blob in super::safety::at_stake(state) {
            sum.only_here += 1;
            sum.only_here_own += usize::from(keeper.store().notes(blob).any(|it| matches!(it, Note::Added(_))));
            sum.only_here_bytes += blob.size();
            sum.sent_bytes += keeper.sent_bytes(blob);
        }
        sum
    }
}
