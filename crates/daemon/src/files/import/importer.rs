//! Deciding whether one file may go into its document, and against which base.

use super::backups::Earlier;
use super::kinship::has_most_of;
use super::{Destination, Options, warnings};
use crate::cli::{create, give_up_if_hopeless};
use crate::client::segment;
use crate::files::base::{Base, digest};
use crate::files::bases::{BASES, Bases, Idle, has_a_kept_name, is_kept};
use crate::files::names::document_of;
use crate::files::replaced::Report;
use crate::files::rotation::{self, AwaitsItsArchive, Rotation};
use crate::files::saved::{Save, require_whole, with_line_ends_of, with_mark_of};
use crate::files::versions::{Doubts, Known, Reading, Versions};
use crate::files::writes::Stage;
use crate::files::{Outcome, compare, has_lost_edits, note, warn, warn_of_lost_edits};
use crate::http::conflicts::Conflict;
use crate::http::documents::{Compared, Edition};
use crate::platform::file_number;
use anyhow::{Context, Result, anyhow, bail, ensure};
use driftline_node::ids::RevisionTag;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::naming::pinned;
use std::path::Path;

/// A file with no base names no edits, so only a peer that is confirmed can tell which of its lines are new.
const UNCONFIRMED: &str = "this peer has not caught up with another since its start, so it may lack text that would \
                           then stand twice; wait for that, or go on with --force if that text was never imported";
const CUT_OFF: &str = "no other site is in contact, so what this file adds may be in the document there, and would then \
                       stand twice; wait for contact, or go on with --force if that text was never imported";

pub struct Importer<'a> {
    pub options: &'a Options,
    pub destination: &'a Destination<'a>,
    pub bases: Option<&'a Bases>,
    pub file: &'a Path,
    /// Of the document that its path stands for. If it has a base, that knows better.
    pub name: &'a str,
}

/// What a file says, and the digest of the bytes in which it says so.
pub(super) struct Contents {
    pub text: String,
    pub digest: [u8; blake3::OUT_LEN],
    pub is_utf8: bool,
    /// Of its edit, if every copy of this save gets the same.
    pub id: Option<String>,
    /// What it must not undo.
    pub doubts: Doubts,
    /// With this as the last.
    pub versions: Option<Versions>,
}

impl Contents {
    fn of(text: String, bytes: &[u8]) -> Contents {
        let is_utf8 = str::from_utf8(bytes).is_ok_and(|raw| {
            raw.chars().rfind(|c| !c.is_ascii()).is_some_and(|c| text.chars().rfind(|c| !c.is_ascii()) == Some(c))
        });
        Contents { text, digest: digest(bytes), is_utf8, id: None, doubts: Doubts::default(), versions: None }
    }
}

impl Importer<'_> {
    pub async fn import(&self, save: &Save) -> Result<Outcome> {
        let kept = self.base_if_kept();
        if self.options.replace && kept.is_none() {
            return self.replace(&save.bytes).await;
        }
        let unused_id = self.finish_stopped_import(&save.bytes).await?;
        let place = kept.as_ref().and_then(|base| document_of(Path::new(base.place.as_ref()?)));
        let outcome = match self.base()? {
            Some(base) => {
                Importer { name: place.as_deref().unwrap_or(self.name), ..*self }.update(base, save, unused_id).await
            }
            None => self.add(save, unused_id).await,
        }?;
        // A mirror removes it by itself, once it has learnt of this import.
        if let Some(base) =
            kept.filter(|_| !self.options.is_mirror && !self.bases.is_some_and(Bases::may_have_a_mirror))
        {
            self.with_bases(|bases| bases.remove_if_spent(self.file, &base).map(drop))?;
        }
        Ok(outcome)
    }

    /// While the document has this `version`, a file that is as its `base` has it needs no import and no warning.
    pub(super) fn note_as_imported(&self, base: &Base, held: &Compared, version: RevisionTag) {
        if let Some(bases) = self.bases.filter(|_| !has_a_kept_name(self.file)) {
            bases.note_as_in_step(self.file, base.digest, &held.identity, version, Idle::Import);
        }
    }

    fn base_if_kept(&self) -> Option<Base> {
        has_a_kept_name(self.file).then(|| self.any_base())?.filter(|base| is_kept(self.file, base))
    }

    async fn replace(&self, bytes: &[u8]) -> Result<Outcome> {
        let (peer, mut base) = (self.destination.peer, self.base().ok().flatten());
        let (versions, is_mirrored) = base.as_ref().map_or((None, false), |it| (it.all_versions(), it.is_mirrored));
        let text = self.decode(bytes, self.any_base().as_ref())?;
        let found = match &base {
            Some(base) => compare(peer, &base.document(self.name), Some(base)).await,
            None => match self.refiled_since_the_salvage().await? {
                Some(own) if own.name.is_some() => Ok(own),
                Some(deleted) => self.require_no_heir(&text).await.map(|()| deleted),
                None => self.read_or_create().await,
            },
        };
        let is_gone = |error: &anyhow::Error| Problem::code_of(error) == Some(Code::NoSuchDocument);
        let found = match (found, &base) {
            (Ok(held), Some(old)) if held.name.as_deref().is_some_and(|name| name != self.name) => {
                if let Some(own) = self.file_in_the_place_of(&held).filter(|_| old.is_of(bytes)) {
                    note(&format!(
                        "{} is left out, since it is an older copy of {}",
                        self.file.display(),
                        own.display()
                    ));
                    return Ok(Outcome::Unchanged);
                } else if self.part_from_a_stale_base(old, &held, &text)? {
                    base = None;
                    self.read_or_create().await
                } else {
                    Ok(held)
                }
            }
            (found, Some(_)) if found.as_ref().map_or_else(is_gone, |held| held.name.is_none()) => {
                self.require_no_heir(&text).await?;
                found
            }
            (found, _) => found,
        };
        let held = match found {
            Ok(Compared { name: None, .. }) => {
                base = None;
                self.read_or_create().await?
            }
            Ok(held) if held.fresh => held,
            Err(error) if Problem::code_of(&error) == Some(Code::NoSuchDocument) => {
                create(peer, self.name, self.was_exported()).await?;
                compare(peer, self.name, base.as_ref()).await?
            }
            Err(error) if Problem::code_of(&error) != Some(Code::Damaged) => return Err(error),
            _ => {
                give_up_if_hopeless(peer, self.name).await?;
                let document = base.as_ref().map_or(self.name.into(), |base| base.document(self.name));
                compare(peer, &document, base.as_ref()).await?
            }
        };
        if held.text != text {
            self.require_edits(&held)?;
            ensure!(base.is_some() || held.confirmed || self.expects_no_edits(), UNCONFIRMED);
            if base.is_none() && !self.bases.is_some_and(Bases::is_salvage) {
                self.require_contact(&held)?;
            }
            warnings::erased(self.name, base.as_ref(), &held, &text).inspect(|warning| warn(warning));
        }
        let is_utf8 = base.is_some_and(|it| it.is_utf8);
        let base = Base { versions, is_mirrored, is_utf8, ..Base::of(&held) };
        self.bring_in(base, &Contents::of(text, bytes), held, None, None).await
    }

    /// The file's own document is gone. One that has its name now is another, and is not replaced with this `text`.
    async fn require_no_heir(&self, text: &str) -> Result<()> {
        let Some(heir) = self.find(self.name).await? else { return Ok(()) };
        let has_a_file = self.other_files_of(&heir).next().is_some();
        ensure!(
            !has_a_file && (self.options.force || heir.text.is_empty() || heir.text == text),
            "its document has been deleted, and another is called {} now; rename the file to keep both, or rename or \
             remove that document",
            self.name
        );
        Ok(())
    }

    pub(super) async fn find(&self, document: &str) -> Result<Option<Compared>> {
        match compare(self.destination.peer, document, None).await {
            Err(error) if Problem::code_of(&error) == Some(Code::NoSuchDocument) => Ok(None),
            held => held.map(Some),
        }
    }

    async fn update(&self, mut base: Base, save: &Save, id: Option<String>) -> Result<Outcome> {
        let (name, bytes) = (self.name, &save.bytes[..]);
        base.is_mirrored |= self.options.is_mirror;
        let mut held = match compare(self.destination.peer, &base.document(self.name), Some(&base)).await {
            Err(error) if Problem::code_of(&error) == Some(Code::NoSuchDocument) => {
                bail!("this peer does not have {name} yet; {}", warnings::WAIT_OR_REPLACE_ONE)
            }
            held => held?,
        };
        warnings::left_behind(self.file, &self.destination.fleet, &base, &held).inspect(|warning| warn(warning));
        if base.is_of(bytes) {
            // Otherwise that warning may come later, without any change to the document.
            if base.text == held.text || base.peer == self.destination.key && held.lacks.is_empty() && !held.discarded {
                self.note_as_imported(&base, &held, held.version);
            }
            return Ok(Outcome::Unchanged);
        }
        let has_left = || held.name.as_deref() != Some(name) && !has_a_kept_name(self.file);
        if self.options.is_mirror
            && bytes.is_empty()
            && has_left()
            && self.bases.is_some_and(|it| it.vacated(self.file).is_some())
        {
            // The base has outlasted the removal of its file, as a kill or a full disk can have it. This is a new one.
            self.with_bases(|bases| bases.detach(self.file))?;
            return self.add(save, None).await;
        }
        if base.text.is_empty() && self.give_way_to_an_attachment(&held).await? {
            let news = format!("{} was empty when it became a document, and is no text", self.file.display());
            ensure!(self.options.is_mirror, "{news}; that empty document is in the trash now, so import it again");
            return Ok(Outcome::Warning(format!("{news}, so it becomes an attachment")));
        }
        if let Some(bases) = self.bases.filter(|_| self.options.is_mirror && has_lost_edits(&held)) {
            warn_of_lost_edits(name, &bases.set_a_copy_aside(self.file, &mut base, &mut held)?);
        }
        let rotation =
            |text: &str| rotation::of(self.bases.filter(|_| base.is_mirrored)?, self.file, &base, text, save);
        let mut contents = self.as_meant(bytes, Some(&base), &base.text).or_else(|error| {
            let is_expected =
                |it: &Contents| base.is_mirrored && base.is_start_of(bytes) || rotation(&it.text).is_some();
            self.past_a_hole(bytes, Some(&base)).filter(is_expected).ok_or(error)
        })?;
        let rotation = rotation(&contents.text);
        let is_another_file =
            |bases: &Bases| save.former_file.is_some_and(|it| Some(it) != file_number(&bases.root, self.file));
        base.is_log = rotation.is_some() || base.is_log && !self.bases.is_some_and(is_another_file);
        base.versions = base.all_versions();
        base.versions.iter_mut().for_each(|versions| versions.note(save.reads));
        if contents.text == base.text {
            let base = Base { digest: contents.digest, ..base };
            return self.with_bases(|bases| bases.accept(self.file, &base)).map(|()| Outcome::Unchanged);
        }
        ensure!(held.name.is_some(), "{name} is in the trash; restore it with `driftline trash`, or rename the file");
        if !self.options.is_edit && self.part_from_a_stale_base(&base, &held, &contents.text)? {
            return self.add(save, None).await;
        }
        match self.earlier_import(&base, save).await? {
            Earlier::Never(id) => contents.id = id,
            Earlier::Saved(ids) => {
                base.edition.ids.push(ids);
                let base = Base { text: contents.text, digest: contents.digest, origins: Default::default(), ..base };
                note(&format!("this save of {} has been imported before, from a copy", self.file.display()));
                return self.with_bases(|bases| bases.accept(self.file, &base)).map(|()| Outcome::Unchanged);
            }
        }
        let (mut whole, mut overruled, mut replaced) = (None, Vec::new(), Vec::new());
        let mut known = if base.is_mirrored { Known::Nothing } else { Known::Exported };
        let may_be_appended = save.may_be_appended || is_kept(self.file, &base);
        let is_appended = |versions: &Versions| match contents.text.strip_prefix(&base.text) {
            // A rotated log may begin with its heading again.
            Some(added) if base.text.is_empty() => {
                let rows = added.split_once('\n').map_or("", |it| it.1);
                let has_a_heading = versions.was_emptied_here() && save.stage == Some(Stage::Writing);
                save.is_unfinished && !versions.has_lost_any_of(if has_a_heading { rows } else { added })
            }
            Some(_) if save.is_appended => true,
            Some(added) => {
                may_be_appended && (save.is_unfinished && versions.is_of_a_log() || !versions.has_lost_any_of(added))
            }
            None => false,
        };
        match base.versions.clone() {
            Some(versions) if is_appended(&versions) => {
                contents.versions = Some(versions.after_append(&contents.text));
            }
            Some(versions) => {
                if let Some(proof) = &rotation {
                    ensure!(proof.is_imported, AwaitsItsArchive(proof.other.clone()));
                    if proof.rotation == Rotation::Archived {
                        self.with_bases(|bases| rotation::hand_over(bases, proof, &versions))?;
                    }
                    known = Known::Rotated(proof.rotation);
                } else if known == Known::Nothing
                    && (base.text.is_empty() || may_be_appended)
                    && contents.text.starts_with(&base.text)
                {
                    known = Known::MayBeAppended;
                }
                // A path that has a base, and is vacated too, has lost its file just before a kill.
                let was_gone = save.was_gone || self.bases.is_some_and(|bases| bases.vacated(self.file).is_some());
                let is_begun_anew = rotation.is_none() && was_gone && !has_most_of(&base.text, &contents.text);
                let versions = if is_begun_anew { versions.followed_by_new(&base.text) } else { versions };
                let conflicts = self.conflicts(&held).await?;
                let read = |versions: Versions, saver| {
                    let base = (&*base.text, &base.origins);
                    versions.read(base, &contents.text, known, save.may_be_several, saver)
                };
                let spare = save.saver.as_ref().map(|ask| (ask, versions.clone()));
                let mut reading = read(versions, None);
                if let Some((ask, versions)) = spare.filter(|_| reading.is_in_doubt)
                    && let Some(saver) = ask()
                {
                    reading = read(versions, Some(saver));
                }
                let Reading { text, origins, mut doubts, overruled: lines, replaced: doubtful, versions, .. } = reading;
                doubts.offers = versions.offers(&conflicts, [&held.text, &contents.text]);
                (whole, base.origins) = (Some(std::mem::replace(&mut base.text, text)), origins);
                (contents.doubts, contents.versions, overruled, replaced) = (doubts, Some(versions), lines, doubtful);
            }
            None => {}
        }
        if !self.options.force && rotation.is_none() {
            require_whole([whole.as_ref().unwrap_or(&base.text), &base.text], &contents.text, save).map_err(
                |cause| {
                    anyhow!(
                        "{cause}; if {name} is to lose that text, use `import --force`, and otherwise delete the file and \
                         export again"
                    )
                },
            )?;
        }
        contents.doubts.may_be_in_already = self.bases.is_some_and(|bases| bases.is_a_copy(self.file));
        self.require_edits(&held)?;
        self.require_writable()?;
        if let Some(proof) = rotation.filter(|_| matches!(known, Known::Rotated(_))) {
            note(&format!("{name} begins anew, since it has been rotated together with {}", proof.other.display()));
        }
        warnings::overruled(name, &overruled).inspect(|overruled| note(overruled));
        for replaced in replaced {
            self.with_bases(|bases| {
                let report = Report::file(bases, self.file, &held.identity, replaced)?;
                note(&warnings::replaced(&report, self.options.folder.as_deref()));
                Ok(())
            })?;
        }
        // The file still has what the peer lacks. Of a delete that cleanup has passed, only the checkpoint tells.
        let missed =
            Edition { ids: if held.discarded { base.edition.ids.clone() } else { held.lacks.clone() }, ..base.edition };
        let missed = Some(missed).filter(|it| !it.ids.is_empty() || held.older_text.is_some());
        self.bring_in(base, &contents, held, missed, id).await
    }

    async fn conflicts(&self, held: &Compared) -> Result<Vec<Conflict>> {
        let question = format!("/v1/conflicts?doc={}", segment(&held.identity));
        match self.destination.peer.get(&question).await {
            Err(error) if error.is::<Problem>() => Ok(Vec::new()),
            answer => answer,
        }
    }

    /// For a file that has no base.
    async fn add(&self, save: &Save, id: Option<String>) -> Result<Outcome> {
        let (name, bytes, other_fleets) = (self.name, &save.bytes[..], self.any_base());
        match self.refiled_since_the_salvage().await? {
            Some(Compared { name: Some(_), text, .. }) if text.as_bytes() == bytes => return Ok(Outcome::Unchanged),
            Some(Compared { name: Some(now), .. }) => bail!(
                "its document is now called {now}, and differs from this salvaged file; copy what should stay, or \
                 overwrite that document with --replace"
            ),
            Some(_) => {
                bail!("its document has been deleted; import this file by itself with --replace to bring it back")
            }
            None => {}
        }
        let found = self.find(name).await?;
        // As in `edit`. If another site has begun that document too, the two first texts are a conflict.
        let is_first_text = save.is_new_work && found.as_ref().is_none_or(|held| held.text.is_empty());
        let made_from = found.as_ref().map_or("", |held| &held.text);
        let mut contents = self.as_meant(bytes, other_fleets.as_ref(), made_from).or_else(|error| {
            self.past_a_hole(bytes, None)
                .filter(|_| save.is_new_work && rotation::is_an_archive(self.file))
                .ok_or(error)
        })?;
        ensure!(
            !self.bases.is_some_and(Bases::is_salvage) || found.as_ref().is_none_or(|held| held.text == contents.text),
            "the document {name} differs from this salvaged file, and what it lacks may have been deleted on purpose; \
             copy what should stay, or overwrite the document with --replace"
        );
        let vacated = self.bases.and_then(|bases| bases.vacated(self.file));
        let (fleet, peer) = (self.destination.fleet.id.clone(), self.destination.key.clone());
        if self.options.is_mirror
            && found.is_none()
            && vacated.is_none()
            && let Some(earlier) = self.find(&pinned(name)).await.ok().flatten()
        {
            if !save.is_new_work && !bytes.is_empty() && earlier.text.as_bytes() == bytes {
                // As in a clone of a git repository, which has no bases. The file follows its document from here on.
                note(&warnings::older_copy(self.file, earlier.name.as_deref()));
                let base = Base { fleet, peer, is_mirrored: true, is_utf8: true, ..Base::of(&earlier) };
                return self.with_bases(|bases| bases.accept(self.file, &base)).map(|()| Outcome::Unchanged);
            }
            warn(&warnings::vacated(self.file, earlier.name));
        }
        let held = match found {
            Some(held) => held,
            None if is_first_text || self.destination.is_confirmed || self.expects_no_edits() => {
                self.read_or_create().await?
            }
            None => bail!(UNCONFIRMED),
        };
        if self.options.is_mirror && held.text.len() > bytes.len() && held.text.as_bytes().starts_with(bytes) {
            // The export gives it the rest. With a base it can do so whatever becomes of the document meanwhile.
            if !save.is_unfinished && contents.text.as_bytes() == bytes {
                let start = Base { text: contents.text, digest: contents.digest, ..Base::of(&held) };
                let versions = Some(vacated.unwrap_or_default().versions_before(&start));
                let base = Base { fleet, peer, versions, is_mirrored: true, is_log: true, ..start };
                self.with_bases(|bases| bases.accept(self.file, &base))?;
            }
            return Ok(Outcome::Unchanged);
        }
        let may_be_stale = !contents.text.starts_with(&held.text)
            || vacated.as_ref().is_some_and(|it| !held.text.is_empty() || it.identity.as_ref() == Some(&held.identity));
        if save.is_new_work && other_fleets.is_none() && may_be_stale {
            // It is as if the mirror had written the document's file just before this save.
            let versions = Some(vacated.unwrap_or_default().versions_before(&Base::of(&held)));
            return Box::pin(self.update(Base { fleet, peer, versions, ..Base::of(&held) }, save, id)).await;
        }
        ensure!(
            contents.text.starts_with(&held.text),
            "the document {name} has other text, and the file was not exported from it; to keep both, rename the file \
             or import it with --into FOLDER, and to change that document, make your changes in an export"
        );
        if contents.text != held.text {
            ensure!(is_first_text || held.confirmed || self.expects_no_edits(), UNCONFIRMED);
            self.require_contact(&held)?;
        }
        if let Some(last) = vacated.as_ref().filter(|_| held.text.is_empty()) {
            let now = compare(self.destination.peer, &last.document(name), None).await.ok().and_then(|it| it.name);
            warn(&warnings::vacated(self.file, now));
        }
        // Its bases may have been lost, and then an editor can still have any older text of this document.
        let is_taken_up = self.options.is_mirror && !save.is_new_work && !held.text.is_empty();
        let versions = is_taken_up.then(|| Versions::default().followed_by_new(&held.text));
        let base = Base { is_mirrored: self.options.is_mirror, versions, ..Base::of(&held) };
        if save.is_new_work {
            let earlier = vacated.and_then(|it| it.versions).unwrap_or_default();
            let earlier = if base.text.is_empty() { earlier } else { earlier.ending_with(&base.text) };
            let versions = earlier.after_first_save(&contents.text, save.may_be_several);
            contents.versions = Some(if save.stage == Some(Stage::Found) { versions.line_by_line() } else { versions });
        }
        self.bring_in(base, &contents, held, None, id).await
    }

    /// A file that is as `export` wrote it needs no decoding, and an edited one may keep the NULs that its document had.
    fn decode(&self, bytes: &[u8], base: Option<&Base>) -> Result<String> {
        let nuls = base.map_or(0, |base| base.text.matches('\0').count());
        match base {
            Some(base) if base.text.as_bytes() == bytes => Ok(base.text.clone()),
            Some(base) if base.is_utf8 => self.options.decoding.of_file_that_was_utf8(bytes, &base.text),
            _ => match self.model_in_utf8(bytes) {
                Some(model) => self.options.decoding.of_file_that_was_utf8(bytes, &model.text),
                None => self.options.decoding.of_file(bytes, nuls),
            },
        }
    }

    /// The file without what its editor has done by itself to the text that it was `made_from`.
    fn as_meant(&self, bytes: &[u8], base: Option<&Base>, made_from: &str) -> Result<Contents> {
        let text = with_mark_of(made_from, self.decode(bytes, base)?);
        let converted = with_line_ends_of(made_from, &text).inspect(|_| {
            note(&format!("{} keeps its own line ends, and not its file's; --replace would change them", self.name))
        });
        let contents = Contents::of(converted.unwrap_or(text), bytes);
        Ok(Contents { is_utf8: contents.is_utf8 || self.model_in_utf8(bytes).is_some(), ..contents })
    }

    fn past_a_hole(&self, bytes: &[u8], base: Option<&Base>) -> Option<Contents> {
        Some(Contents::of(self.decode(rotation::past_the_hole(bytes), base).ok()?, bytes))
    }

    /// For a file that has no base. What it adds is just what a copy of the document from elsewhere would have.
    fn require_contact(&self, held: &Compared) -> Result<()> {
        if self.destination.is_cut_off() && !self.options.force {
            ensure!(held.text.is_empty(), CUT_OFF);
            let name = self.name;
            warn(&format!("no other site is in contact; if {name} was made there too, its text will stand twice"));
        }
        Ok(())
    }

    /// Text that the peer has yet to get would count as deleted, or be typed a second time.
    /// It may be on its way even if every member is in contact, and no neighbour has more to send.
    fn require_edits(&self, held: &Compared) -> Result<()> {
        let waits = !held.lacks.is_empty() && !self.expects_no_edits();
        ensure!(
            !waits || !has_lost_edits(held),
            "it has saved edits that this peer lacks, though it has caught up; wait if a member that is out of contact \
             may have them, and go on with --force if they are lost, or have come back as new edits"
        );
        ensure!(
            !waits,
            "it has saved edits that this peer lacks, and another member may still bring them; \
             wait for that, or go on with --force if they are lost for good"
        );
        Ok(())
    }

    pub(super) fn require_writable(&self) -> Result<()> {
        ensure!(self.bases.is_some_and(Bases::is_writable), "cannot write in {BASES}; import a copy of the folder");
        Ok(())
    }

    fn expects_no_edits(&self) -> bool {
        self.options.force || self.destination.is_whole_fleet()
    }

    fn base(&self) -> Result<Option<Base>> {
        let base = self.bases.map_or(Ok(None), |bases| bases.get(self.file)).context(
            "its base cannot be read, so its changes cannot be told from others'; \
             export again, or overwrite the document with --replace",
        )?;
        Ok(base.filter(|base| base.fleet == self.destination.fleet.id))
    }

    /// Also one of another fleet.
    fn any_base(&self) -> Option<Base> {
        self.bases?.get(self.file).ok()?
    }

    fn was_exported(&self) -> bool {
        self.bases.is_some_and(Bases::is_salvage) || self.any_base().is_some()
    }

    async fn read_or_create(&self) -> Result<Compared> {
        create(self.destination.peer, self.name, self.was_exported()).await?;
        compare(self.destination.peer, self.name, None).await
    }
}
