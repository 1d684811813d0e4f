//! What a mirror remembers of one file, and when a save of it may be read.

use super::TIME_TO_RETRY;
use crate::files::base::Base;
use crate::files::saved::{Save, end_of_whole_lines};
use crate::files::stamp::Stamp;
use crate::files::versions::Reads;
use crate::files::writes::Stage;
use crate::files::{Bases, Outcome, rotation, warn};
use crate::platform::{Tripwire, has_other_names, has_writer};
use anyhow::Result;
use cap_std::fs::Dir;
use driftline_node::ids::RevisionTag;
use std::path::Path;
use std::time::{Duration, Instant};

#[derive(Default)]
pub struct File {
    pub stamp: Option<Stamp>,
    /// The last that it had with the text of its base.
    pub former_stamp: Option<Stamp>,
    /// At how many looks in a row that had changed.
    pub restless: u32,
    /// The document has all that was saved in it.
    pub is_imported: bool,
    /// The document's version that it has.
    pub version: Option<RevisionTag>,
    /// The last one that was told, and when it last happened.
    pub failure: Option<(String, Instant)>,
    /// From when it last got a base.
    pub tripwire: Option<Tripwire>,
    /// It lay in a new folder, and so may be a copy of a document from elsewhere.
    pub was_found: bool,
    /// A look has missed it since it was last in step.
    pub was_gone: bool,
    /// Since when some of it has been held back, because a program has it open.
    pub unfinished_since: Option<Instant>,
    /// It counts as imported without that, for as long as a program has it open.
    pub has_half_a_line: bool,
    /// Of the writes that are not imported.
    pub stage: Option<Stage>,
    pub reads: Reads,
    /// One was taken back before its import, so an editor may have lines that the next will seem to be the first with.
    pub has_missed_a_save: bool,
}

impl File {
    /// Whether a look would do nothing with it, for as long as neither it nor its document changes.
    pub fn is_settled(&self) -> bool {
        self.stamp.is_some()
            && self.restless == 0
            && self.is_imported
            && self.failure.is_none()
            && !self.has_half_a_line
    }

    pub fn reads(&self, root: &Dir, path: &Path) -> Reads {
        let is_watched = !self.was_gone && root.metadata(path).is_ok_and(|it| !has_other_names(&it));
        if is_watched { self.reads } else { self.reads.and(Reads::UNSEEN) }
    }

    /// None if it is in the middle of a save. Of a log that is being written, a last half line is left out.
    pub fn read(
        &mut self,
        bases: &Bases,
        path: &Path,
        takes_a_tripwire: bool,
        patience: Duration,
        is_whole: &mut bool,
    ) -> Result<Option<Save>> {
        let root = &bases.root;
        let mut save = Save { is_new_work: !self.was_found, was_gone: self.was_gone, ..Save::read(root, path)? };
        save.is_appended = self.tripwire.as_ref().is_some_and(|it| it.is_intact(root, path));
        (save.stage, save.reads) = (self.stage, self.reads(root, path));
        // A write by way of a hard link is announced only in the folder of that link.
        save.may_be_several = matches!(self.stage, Some(Stage::WrittenAgain | Stage::Unknown))
            || save.is_unfinished
            || self.has_missed_a_save
            || root.metadata(path).is_ok_and(|it| has_other_names(&it));
        save.former_stamp = self.former_stamp;
        save.former_file = self.tripwire.as_ref().map(Tripwire::file_number);
        save.may_be_appended = self.tripwire.is_none() && (takes_a_tripwire || save.is_unfinished);
        if self.restless == 0 && Stamp::of(root, path) != self.stamp {
            return Ok(None);
        }
        let may_finish =
            save.is_unfinished && self.unfinished_since.get_or_insert_with(Instant::now).elapsed() < patience;
        let is_rewritten = |bytes: &[u8]| match bases
            .proposed(path)
            .and_then(|it| it.map_or_else(|| bases.get(path), |it| Ok(Some(it))))
        {
            Ok(Some(Base { text, versions: Some(versions), .. })) if text.is_empty() => versions.has_had_lines(),
            Ok(Some(base)) => !base.is_start_of(bytes),
            _ => bases.vacated(path).is_some(),
        };
        let end = end_of_whole_lines(&save.bytes);
        if self.restless == 0 && !may_finish {
            // "-2" may become "-25.5" at any time.
            let is_of_a_log = |&end: &usize| {
                let lines = &save.bytes[..end];
                save.is_unfinished
                    && end < save.bytes.len()
                    && (!is_rewritten(lines) || rotation::has_begun_anew(bases, path, lines, &save))
            };
            let end = end.filter(is_of_a_log);
            (*is_whole, self.has_half_a_line) = (true, end.is_some());
            save.bytes.truncate(end.unwrap_or(usize::MAX));
            return Ok(Some(save));
        }
        let was_emptied = self.tripwire.is_some() && !save.is_appended;
        let Some(end) = end.filter(|_| !may_finish || !was_emptied) else { return Ok(None) };
        *is_whole = self.restless == 0 && end == save.bytes.len();
        save.bytes.truncate(end);
        Ok((!may_finish || !is_rewritten(&save.bytes)).then_some(Save { is_unfinished: true, ..save }))
    }

    /// Whether a save may have paused just where the old text ended.
    pub fn may_have_paused(&mut self, root: &Dir, path: &Path, patience: Duration) -> bool {
        self.tripwire.as_ref().is_some_and(|it| !it.is_intact(root, path))
            && has_writer(root, path) == Some(true)
            && self.unfinished_since.get_or_insert_with(Instant::now).elapsed() < patience
    }

    pub fn may_be_tried(&self) -> bool {
        self.failure.as_ref().is_none_or(|(_, at)| at.elapsed() >= TIME_TO_RETRY)
    }

    /// Returns whether it has succeeded. A failure that goes on is told once.
    pub fn tell(&mut self, outcome: Result<Outcome>) -> bool {
        let last = self.failure.take().map(|(failure, _)| failure);
        match outcome.map_err(|error| format!("{error:#}")) {
            Ok(Outcome::Warning(warning)) => warn(&warning),
            Ok(_) => {}
            Err(failure) => {
                (last.as_ref() != Some(&failure)).then(|| warn(&failure));
                self.failure = Some((failure, Instant::now()));
            }
        }
        self.failure.is_none()
    }
}
