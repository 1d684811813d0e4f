//! `import`. A file's changes are one edit, unless they are more than an edit can hold. Then they are several, and the
//! base moves on with each. So an import that is stopped, or run twice at once, loses and doubles nothing.

use super::bases::{BASES, Base, Bases, Edit, take_turn};
use super::diff::{Hunk, apply_part, diff};
use super::imported::Imported;
use super::merge::{Sent, merge};
use super::source::Source;
use super::{Outcome, compare, finish_all, warn};
use crate::cli::decoding::Decoding;
use crate::cli::losses::give_up_if_hopeless;
use crate::cli::words::count;
use crate::client::{Client, document_path};
use crate::http::MAX_REQUEST_BYTES;
use crate::http::documents::{Authors, Compared, Created, Edition, Saved};
use crate::http::fleet::Fleet;
use crate::http::status::Status;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use driftline_node::ids::{Ids, Patch};
use driftline_node::problem::{Code, Problem};
use driftline_node::{Folder, since_1970};
use std::io;
use std::path::{Path, PathBuf};

/// A peer recognises a retry for 24 hours.
const SECONDS_TO_RETRY: u64 = 23 * 3600;
/// Begins the id of an edit by `--replace`.
const REPLACE: &str = "replace";
/// How often in a row a document may move on too far between a read and the edit.
const MAX_TRIES: usize = 20;
/// How many passages a warning of late edits lists.
const MAX_NAMED: usize = 20;
/// A file with no base names no edits, so only a peer that is confirmed can tell which of its lines are new.
const UNCONFIRMED: &str = "this peer has not caught up with another since its start, so it may lack text that would \
                           then stand twice; wait for that, or go on with --force if that text was never imported";
const CUT_OFF: &str = "no other site is in contact, so what this file adds may be in the document there, and would then \
                       stand twice; wait for contact, or go on with --force if that text was never imported";
const UNANSWERED: &str = "an earlier import of it was never answered, and this peer cannot tell whether that was saved, \
                          so nothing is brought in; import it within a day of that on the same peer, or export to \
                          another folder and copy your changes there";

#[derive(Args)]
pub struct Import {
    /// A file or a folder. What has changed in each file since it was exported, or last imported, goes into its document
    path: PathBuf,
    /// Make each document equal its file, whatever others have changed in it
    #[arg(long)]
    // Off, since it drops colleagues' work. Use it to restore a backup. There is no gain to measure. See
    // journal/import-and-export.md.
    replace: bool,
    /// Go on though this peer may lack edits that a file has. If they arrive after all, their text stands twice
    #[arg(long)]
    // Off for that reason. Use it for an edit that is lost for good, or a new file at sea. There is no gain to measure.
    // See journal/bugs/import-on-an-old-disk.md.
    force: bool,
    #[command(flatten)]
    decoding: Decoding,
}

impl Import {
    pub async fn run(&self, folder: &Folder, peer: &Client) -> Result<()> {
        // Two files with the same new lines may have no bases in common, and each must see what the other has done.
        // Every command can read the token's file, and nothing else locks it.
        let turn = std::fs::File::open(folder.path().join("api-token"))?;
        take_turn(&turn, "another import on this peer")?;
        let imported = Imported::open(folder.path());
        let fleet = peer.get("/v1/fleet").await?;
        let Status { key, name: peer_name, confirmed: is_confirmed, .. } = peer.get("/v1/status?members=false").await?;
        let source = Source::find(&self.path).with_context(|| format!("cannot read {}", self.path.display()))?;
        let imports = source.files.iter().map(async |file| {
            let import = async {
                let (name, text) = (&source.document_of(file)?, self.decoding.of_file(&source.root.read(file)?)?);
                let bases = source.bases.as_ref();
                let importer = Importer {
                    options: self,
                    peer,
                    key: &key,
                    peer_name: &peer_name,
                    is_confirmed,
                    fleet: &fleet,
                    imported: &imported,
                    bases,
                    file,
                    name,
                };
                if self.replace { importer.replace(&text).await } else { importer.update(&text).await }
            };
            import.await.with_context(|| format!("cannot import {}", file.display()))
        });
        finish_all("Importing", "Imported", imports).await
    }
}

/// Imports one file.
struct Importer<'a> {
    options: &'a Import,
    peer: &'a Client,
    key: &'a str,
    peer_name: &'a str,
    /// The peer, when the command began.
    is_confirmed: bool,
    fleet: &'a Fleet,
    imported: &'a Imported,
    bases: Option<&'a Bases>,
    file: &'a Path,
    name: &'a str,
}

impl Importer<'_> {
    async fn replace(&self, text: &str) -> Result<Outcome> {
        let base = self.base().ok().flatten();
        let held = match self.read_or_create(base.as_ref()).await {
            Ok(held) if held.fresh => held,
            Err(error) if Problem::code_of(&error) != Some(Code::Damaged) => return Err(error),
            _ => {
                give_up_if_hopeless(self.peer, self.name).await?;
                compare(self.peer, self.name, base.as_ref()).await?
            }
        };
        if held.text != text {
            self.require_edits(&held)?;
            ensure!(base.is_some() || held.confirmed || self.expects_no_edits(), UNCONFIRMED);
            if base.is_none() && !self.bases.is_some_and(Bases::is_salvage) {
                self.require_contact(&held)?;
            }
        }
        self.bring_in(&held.text.clone(), &[], text, held, None, Sent::Never).await
    }

    async fn update(&self, text: &str) -> Result<Outcome> {
        let name = self.name;
        if let Some(unanswered) = self.finish_stopped_import(text).await? {
            if !self.still_stands(&unanswered, text) {
                // A colleague may have made the same change, or undone it. Another peer's edit may also be on its way.
                let is_harmless = unanswered.peer == self.key || unanswered.text == text;
                ensure!(is_harmless && compare(self.peer, name, None).await?.text == text, UNANSWERED);
                let outcome = self.update_to(text, Sent::Perhaps).await?;
                return self.with_bases(|bases| bases.withdraw(self.file)).map(|()| outcome);
            }
            let outcome = self.update_to(&unanswered.text, Sent::Perhaps).await?;
            self.with_bases(|bases| bases.withdraw(self.file))?;
            if let Outcome::Warning(warning) = outcome {
                warn(&warning);
            } else if matches!(outcome, Outcome::Changed) {
                warn(&format!("an earlier import into {name} was never answered, so its changes have been sent again"));
            }
        }
        self.update_to(text, Sent::Never).await
    }

    async fn update_to(&self, text: &str, sent: Sent) -> Result<Outcome> {
        let name = self.name;
        let Some(base) = self.base()? else { return self.add(text, sent).await };
        let held = match compare(self.peer, name, Some(&base)).await {
            Err(error) if Problem::code_of(&error) == Some(Code::NoSuchDocument) => {
                bail!("this peer does not have {name} yet; wait until it has caught up, or make it anew with --replace")
            }
            held => held?,
        };
        self.left_behind(&base, &held).inspect(|warning| warn(warning));
        if base.text == text {
            return Ok(Outcome::Unchanged);
        }
        self.require_edits(&held)?;
        ensure!(self.bases.is_some_and(Bases::is_writable), "cannot write in {BASES}; import a copy of the folder");
        // The file still has what the peer lacks. Of a delete that cleanup has passed, only the checkpoint tells.
        let missed =
            Edition { ids: if held.discarded { base.edition.ids.clone() } else { held.lacks.clone() }, ..base.edition };
        let missed = Some(missed).filter(|it| !it.ids.is_empty() || held.older_text.is_some());
        self.bring_in(&base.text, &base.edition.ids, text, held, missed, sent).await
    }

    /// For a file that has no base.
    async fn add(&self, text: &str, sent: Sent) -> Result<Outcome> {
        if sent == Sent::Never && self.bases.is_some_and(Bases::is_salvage) {
            let held = compare(self.peer, self.name, None).await;
            ensure!(
                held.map_or_else(|error| Problem::code_of(&error) == Some(Code::NoSuchDocument), |it| it.text == text),
                "the document {} differs from this salvaged file, and what it lacks may have been deleted on purpose; \
                 copy what should stay, or overwrite the document with --replace",
                self.name
            );
        }
        let held = match self.is_confirmed || self.expects_no_edits() {
            true => self.read_or_create(None).await?,
            false => match compare(self.peer, self.name, None).await {
                Err(error) if Problem::code_of(&error) == Some(Code::NoSuchDocument) => bail!(UNCONFIRMED),
                held => held?,
            },
        };
        if sent == Sent::Perhaps && held.text.starts_with(text) {
            return self.bring_in(text, &[], text, held, None, sent).await;
        }
        ensure!(
            text.starts_with(&held.text),
            "the document {} has other text, and the file was not exported from it; \
             make your changes in an export, or overwrite the document with --replace",
            self.name
        );
        ensure!(text == held.text || held.confirmed || self.expects_no_edits(), UNCONFIRMED);
        if text != held.text {
            self.require_contact(&held)?;
        }
        self.bring_in(&held.text.clone(), &[], text, held, None, sent).await
    }

    /// For a file that has no base. What it adds is just what a copy of the document from elsewhere would have.
    fn require_contact(&self, held: &Compared) -> Result<()> {
        if self.is_cut_off() && !self.options.force {
            ensure!(held.text.is_empty(), CUT_OFF);
            warn(&format!(
                "no other site is in contact; if {} was made there too, its text will stand twice",
                self.name
            ));
        }
        Ok(())
    }

    /// Text that the peer has yet to get would count as deleted, or be typed a second time.
    /// It may be on its way even if every member is in contact, and no neighbour has more to send.
    fn require_edits(&self, held: &Compared) -> Result<()> {
        ensure!(
            held.lacks.is_empty() || self.expects_no_edits(),
            "it has saved edits that this peer lacks, and another member may still bring them; \
             wait for that, or go on with --force if they are lost for good"
        );
        Ok(())
    }

    /// The fleet has members at other sites, and none of them is in contact.
    fn is_cut_off(&self) -> bool {
        let members = self.fleet.members.iter().filter(|it| !it.standing.is_final());
        let site = members.clone().find(|it| it.key == self.key).map(|it| &it.site);
        let mut elsewhere = members.filter(|it| Some(&it.site) != site).peekable();
        elsewhere.peek().is_some() && !elsewhere.any(|it| it.in_contact)
    }

    fn expects_no_edits(&self) -> bool {
        self.options.force || self.fleet.members.len() == 1 && self.is_confirmed
    }

    /// What the base has and the document lacks counts as deleted. But it may never have come, if the peer that exported
    /// it is retired, forked or away, and the user may be about to wipe that one.
    fn left_behind(&self, base: &Base, held: &Compared) -> Option<String> {
        let exporter = self.fleet.members.iter().find(|member| member.key == base.peer);
        let is_missed = !held.lacks.is_empty() || held.discarded;
        // A delete that cleanup has passed leaves no id to miss.
        if !is_missed && exporter.is_some_and(|it| it.in_contact) {
            return None;
        }
        let hunks = diff(&base.text, &held.text);
        let line = 1 + base.text[..hunks.first()?.old.start].matches('\n').count();
        Some(format!(
            "{} was exported on {}, and the document differs from that in {}, from line {line}; {}. What was exported is not \
             imported, so copy any of it that should stay",
            self.file.display(),
            exporter.map_or("another peer", |it| &it.name),
            count(hunks.len(), "place"),
            if is_missed {
                "this peer lacks some of its edits"
            } else {
                "it was changed since, or those edits never arrived"
            },
        ))
    }

    /// Makes the changes from `base` to `text` in the document, which was last read as `held`.
    async fn bring_in(
        &self,
        base: &str,
        base_ids: &[Ids],
        text: &str,
        mut held: Compared,
        missed: Option<Edition>,
        sent: Sent,
    ) -> Result<Outcome> {
        let hunks = diff(base, text);
        let size: usize = hunks.iter().map(Hunk::size).sum();
        let (mut done, mut step, mut tries, mut has_changed, mut conflicts) = (0, size, 0, false, Vec::new());
        let mut exposed = Vec::new();
        loop {
            let [before, after] = [done, done + step].map(|budget| apply_part(base, &hunks, budget));
            let mut merged = merge(&before, &held.text, &after, sent);
            if !merged.conflicts.is_empty()
                && sent == Sent::Never
                && !self.had_a_copy(base_ids, &held, &before, &after).await?
            {
                merged = merge(&before, &held.text, &after, Sent::NorByACopy);
            }
            let is_change = !merged.patches.is_empty();
            let mut edition = missed.clone().unwrap_or(Edition { ids: Vec::new(), ..held.edition });
            edition.ids.extend(&held.edition.ids);
            let next = Base { fleet: self.fleet.id.clone(), peer: self.key.into(), text: after, edition, edit: None };
            match self.save(&held, merged.patches, next).await {
                Ok(()) => {
                    (done, step, tries, has_changed) =
                        (done + step, step.saturating_mul(2), 0, has_changed | is_change);
                    conflicts.extend(merged.conflicts);
                    exposed.extend(merged.exposed);
                    if done >= size {
                        break;
                    }
                }
                Err(error) => match Problem::code_of(&error) {
                    Some(Code::TooLarge) if step > 1 => step = step.min(size - done).div_ceil(2).min(step - 1),
                    Some(Code::BaseTooOld) if tries < MAX_TRIES => tries += 1,
                    Some(Code::BaseTooOld) => bail!("others change {} too fast; try again later", self.name),
                    _ => return Err(error),
                },
            }
            held = compare(self.peer, self.name, None).await?;
        }
        self.name_exposed(&exposed).inspect(|warning| warn(warning));
        Ok(match (conflicts.is_empty(), has_changed) {
            (false, _) => Outcome::Warning(self.name_conflicts(&conflicts)),
            (true, true) => Outcome::Changed,
            (true, false) => Outcome::Unchanged,
        })
    }

    /// Whether this peer has imported the very text `after` since the base, and so wrote the end of the document at which that grew.
    async fn had_a_copy(&self, base_ids: &[Ids], held: &Compared, before: &str, after: &str) -> Result<bool> {
        if !self.imported.has(self.name, after, base_ids, &held.edition.ids) {
            return Ok(false);
        }
        let Authors { version, runs } = self.peer.get(&format!("{}/authors", document_path(self.name))).await?;
        let mut authors = runs.iter().flat_map(|(name, len)| std::iter::repeat_n(name.as_str(), *len));
        let (before, after) = (before.trim(), after.trim());
        let author = match after.ends_with(before) && !after.starts_with(before) {
            true => authors.nth(held.text.chars().take_while(|c| c.is_whitespace()).count()),
            false => authors.nth_back(held.text.chars().rev().take_while(|c| c.is_whitespace()).count()),
        };
        Ok(version == held.version && author == Some(self.peer_name))
    }

    /// Makes one edit to `held`. If that is saved, `next` is the file's base.
    async fn save(&self, held: &Compared, patches: Vec<Patch>, mut next: Base) -> Result<()> {
        if !patches.is_empty() {
            // Two imports that read the same version, and want the same of it, are one edit.
            let request = serde_json::to_vec(&(held.version, &patches))?;
            ensure!(request.len() < MAX_REQUEST_BYTES / 2, Code::TooLarge.because("the edit is too large"));
            let kind = if self.options.replace { REPLACE } else { "import" };
            let id = format!("{kind}-{}", &blake3::hash(&request).to_hex()[..24]);
            next.edit = Some((Edit { id, base: Some(held.version), patches }, since_1970().as_secs()));
            self.with_bases(|bases| bases.propose(self.file, &next))?;
        }
        let sent = self.send(&mut next).await;
        if sent.as_ref().is_err_and(|error| !Problem::may_pass(error)) {
            self.with_bases(|bases| bases.withdraw(self.file))?;
        }
        sent
    }

    /// Sends the edit of a proposed base, and then accepts that.
    async fn send(&self, proposed: &mut Base) -> Result<()> {
        if let Some((edit, _)) = proposed.edit.take() {
            let Saved { ids, .. } = self.peer.post(&format!("{}/edits", document_path(self.name)), &edit).await?;
            self.imported.add(self.name, &proposed.text, ids.0.start);
            proposed.edition.ids.push(ids);
        }
        self.with_bases(|bases| bases.accept(self.file, proposed))
    }

    /// Asks again for an edit that was never answered. Returns its base, if the peer cannot tell whether it has that edit.
    /// The file now says `text`.
    async fn finish_stopped_import(&self, text: &str) -> Result<Option<Base>> {
        let proposed = self.bases.map_or(Ok(None), |bases| bases.proposed(self.file))?;
        let Some(mut proposed) = proposed.filter(|it| it.fleet == self.fleet.id) else { return Ok(None) };
        ensure!(self.bases.is_some_and(Bases::is_writable), "cannot write in {BASES}; import a copy of the folder");
        let is_remembered = |(_, sent): &(Edit, u64)| {
            proposed.peer == self.key && since_1970().as_secs().abs_diff(*sent) < SECONDS_TO_RETRY
        };
        if !proposed.edit.as_ref().is_none_or(is_remembered) {
            return Ok(Some(proposed));
        }
        if !self.still_stands(&proposed, text)
            && let Some((edit, _)) = &mut proposed.edit
        {
            // Only ask. The peer knows a saved edit by its id, and otherwise refuses a patch that fits no text.
            edit.patches = vec![Patch(u32::MAX as usize, 0, "?".into())];
        }
        match self.send(&mut proposed).await {
            Err(error) if error.downcast_ref::<Problem>().is_some_and(|it| it.maybe_saved_before) => {
                let Status { confirmed, .. } = self.peer.get("/v1/status?members=false").await?;
                ensure!(
                    confirmed || self.options.force,
                    "an earlier import of it may have been saved on a disk that is gone, and may yet come back; \
                     wait until this peer has caught up, or go on with --force"
                );
                Ok(Some(proposed))
            }
            Err(error) if !Problem::may_pass(&error) => {
                self.with_bases(|bases| bases.withdraw(self.file)).map(|()| None)
            }
            sent => sent.map(|()| None),
        }
    }

    /// Whether a file that says `text` surely still asks for the `proposed` edit. One that its user has taken back must not
    /// be made late, since to undo it would type anew what colleagues have changed meanwhile.
    fn still_stands(&self, proposed: &Base, text: &str) -> bool {
        let only_grew = || self.base().is_ok_and(|base| base.is_none_or(|it| proposed.text.starts_with(&it.text)));
        let was_a_replacement = proposed.edit.as_ref().is_some_and(|(edit, _)| edit.id.starts_with(REPLACE));
        !was_a_replacement && (text == proposed.text || text.starts_with(&proposed.text) && only_grew())
    }

    fn base(&self) -> Result<Option<Base>> {
        let base = self.bases.map_or(Ok(None), |bases| bases.get(self.file)).context(
            "its base cannot be read, so its changes cannot be told from others'; \
             export again, or overwrite the document with --replace",
        )?;
        Ok(base.filter(|base| base.fleet == self.fleet.id))
    }

    /// A backup can be restored from a disk that cannot be written.
    fn with_bases(&self, change: impl FnOnce(&Bases) -> io::Result<()>) -> Result<()> {
        let bases = self.bases.filter(|bases| bases.is_writable());
        bases.map_or(Ok(()), change).with_context(|| format!("cannot write in {BASES}"))
    }

    async fn read_or_create(&self, base: Option<&Base>) -> Result<Compared> {
        self.peer.put::<Created>(&document_path(self.name), &()).await?;
        compare(self.peer, self.name, base).await
    }

    /// No command is running when a late edit arrives, so this is the only time to say it.
    fn name_exposed(&self, lines: &[usize]) -> Option<String> {
        let away = self.fleet.members.iter().filter(|it| !it.in_contact && !it.standing.is_final()).count();
        let named = Vec::from_iter(lines.iter().take(MAX_NAMED).map(usize::to_string));
        (away > 0 && !lines.is_empty()).then(|| {
            format!(
                "some lines of {} were typed anew, or could be taken for others, and an edit there that is still on its \
                 way may land in the wrong place; with {} out of contact, look again later at line {}{}",
                self.name,
                count(away, "member"),
                named.join(", "),
                if lines.len() > MAX_NAMED { " and on" } else { "" }
            )
        })
    }

    fn name_conflicts(&self, lines: &[usize]) -> String {
        let lines = Vec::from_iter(lines.iter().map(usize::to_string));
        format!(
            "someone else had written the same lines of {}, or changed or renumbered them; no wording was dropped, but an \
             entry that you both added may stand twice or only once, so look at line {}",
            self.name,
            lines.join(", ")
        )
    }
}
