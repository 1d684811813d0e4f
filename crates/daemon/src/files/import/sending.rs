//! Sending a file's changes so that each takes effect once. An edit is written down before it is sent, and one that was
//! never answered is asked after, but never made late: the file or the document may have moved on.

use super::importer::{Contents, Importer};
use super::warnings;
use crate::client::document_path;
use crate::files::base::{Base, Sent, digest};
use crate::files::bases::{BASES, Bases};
use crate::files::diff::{cuts, step};
use crate::files::lines::MAX_LINE_BYTES;
use crate::files::merge::{Merged, merge};
use crate::files::origins::{Origin, Origins};
use crate::files::versions::Doubts;
use crate::files::{Outcome, compare};
use crate::http::MAX_REQUEST_BYTES;
use crate::http::documents::{Compared, Edition, Saved};
use crate::http::status::Status;
use anyhow::{Context, Result, anyhow, bail, ensure};
use driftline_node::ids::{Ids, Patch, RevisionTag, RunTag};
use driftline_node::passage::Passage;
use driftline_node::problem::{Code, Problem};
use driftline_node::{hex, random, since_1970};
use serde_json::{Value, json};
use std::io;

/// An edit inserts 8 MiB at most, and a step may go on to the end of a line.
const STEP_BYTES: usize = (8 << 20) - 2 * MAX_LINE_BYTES;
/// Even if JSON has to escape every byte, a request holds this many.
const PART_BYTES: usize = MAX_REQUEST_BYTES / 8;
/// A peer recognises a retry for 24 hours.
const SECONDS_TO_RETRY: u64 = 23 * 3600;
/// How often in a row a document may move on too far between a read and the edit.
const MAX_TRIES: usize = 20;

/// What became of a request that was never answered.
enum Fate {
    Saved(Ids),
    NotSaved,
    /// And it never will be, since an empty edit has used up its id.
    Forestalled,
    Unknown,
}

impl Importer<'_> {
    /// Makes the changes from `base` to `file` in the document, which was last read as `held`. The file has the `missed`
    /// edits too, which the peer lacks.
    pub(super) async fn bring_in(
        &self,
        mut base: Base,
        file: &Contents,
        mut held: Compared,
        missed: Option<Edition>,
        mut unused_id: Option<String>,
    ) -> Result<Outcome> {
        let (mut budget, mut tries, mut has_changed, mut findings) = (STEP_BYTES, 0, false, Vec::new());
        loop {
            let mut text = step(&base.text, &file.text, budget).into_owned();
            let doubts = if text == file.text { &file.doubts } else { &Doubts::default() };
            let Merged { patches, passages, is_at_the_end, origins, findings: found } =
                merge((&base.text, &base.origins), (&held.text, &Origins::of(&held.runs)), &text, doubts);
            // Each step reads and stores the whole text, so a long end is appended without further steps.
            let mut parts = Vec::new();
            if let Some(rest) = file.text.strip_prefix(&text).filter(|_| is_at_the_end) {
                parts.extend(cuts(rest, PART_BYTES).into_iter().map(|cut| text.len() + cut));
                text += rest;
            }
            let (is_last, is_change) = (text == file.text, !patches.is_empty() || !passages.is_empty());
            let mut edition = missed.clone().unwrap_or(Edition { ids: Vec::new(), ..held.edition });
            edition.ids.extend(&held.edition.ids);
            let own_id = file.id.clone().filter(|_| is_last && parts.is_empty());
            let mut next = Base {
                fleet: self.destination.fleet.id.clone(),
                peer: self.destination.key.clone(),
                identity: Some(held.identity.clone()),
                versions: file.versions.as_ref().filter(|_| is_last).or(base.versions.as_ref()).cloned(),
                is_mirrored: base.is_mirrored,
                is_utf8: base.is_utf8 || file.is_utf8,
                is_log: base.is_log || text.starts_with(&base.text),
                place: base.place.clone(),
                digest: if is_last { file.digest } else { digest(&text) },
                text,
                origins,
                edition,
                sent: is_change.then(|| Sent {
                    id: unused_id.take().or(own_id).unwrap_or_else(|| format!("import-{}", hex(&random::<12>()))),
                    run: Some(self.destination.run()),
                    inserted: patches.iter().map(|Patch(_, _, inserted)| inserted.chars().count() as u64).sum(),
                    unix_seconds: since_1970().as_secs(),
                    parts,
                }),
            };
            match self.save(&mut next, held.version, &patches, &passages).await {
                Ok(version) => {
                    (base, tries, has_changed) = (next, 0, has_changed | is_change);
                    findings.extend(found);
                    if is_last {
                        if let Some(version) = version.filter(|_| missed.is_none()) {
                            self.note_as_imported(&base, &held, version);
                        }
                        break;
                    }
                }
                Err(error) if tries < MAX_TRIES && self.destination.has_new_run(&error).await? => tries += 1,
                Err(error) => match Problem::code_of(&error) {
                    Some(Code::TooLarge) if budget > MAX_LINE_BYTES => budget /= 2,
                    Some(Code::BaseTooOld) if tries < MAX_TRIES => tries += 1,
                    Some(Code::BaseTooOld) => bail!("others change {} too fast; try again later", self.name),
                    _ => return Err(error),
                },
            }
            held = compare(self.destination.peer, &base.document(self.name), None).await?;
        }
        let plain = if has_changed { Outcome::Changed } else { Outcome::Unchanged };
        Ok(warnings::of_merge(self.name, findings).map_or(plain, Outcome::Warning))
    }

    /// Makes the edit of `next`. If that is saved, `next` is the file's base. Returns the version that the document then has,
    /// unless that took several requests.
    async fn save(
        &self,
        next: &mut Base,
        version: RevisionTag,
        patches: &[Patch],
        passages: &[Passage],
    ) -> Result<Option<RevisionTag>> {
        let mut new_version = Some(version);
        if let Some(sent) = next.sent.clone() {
            let edit =
                json!({"id": sent.id, "run": sent.run, "base": version, "patches": patches, "passages": passages});
            ensure!(edit.to_string().len() < MAX_REQUEST_BYTES, Code::TooLarge.because("the edit is too large"));
            self.with_bases(|bases| bases.propose(self.file, next))?;
            let saved = self.post(next, "edits", &edit).await;
            if saved.as_ref().is_err_and(|error| !Problem::may_pass(error)) {
                self.with_bases(|bases| bases.withdraw(self.file))?;
            }
            let Saved { version, ids, .. } = saved?;
            new_version = Some(version).filter(|_| sent.parts.is_empty());
            note_edit(next, &sent, ids);
            let mut run = sent.run;
            for (id, bytes) in sent.parts(next.text.len()) {
                let saved = self.append_part(next, &id, &next.text[bytes.clone()], &mut run).await;
                let ids = saved.map_err(|error| anyhow!("only some of it is in; import it again: {error:#}"))?;
                note_part(next, bytes.start, ids);
            }
        }
        self.with_bases(|bases| bases.accept(self.file, next)).map(|()| new_version)
    }

    /// A new `run` is written down before a part is sent in it.
    async fn append_part(&self, base: &Base, id: &str, text: &str, run: &mut Option<RunTag>) -> Result<Ids> {
        for _ in 0..MAX_TRIES {
            match self.post(base, "append", &json!({"id": id, "run": run, "text": text})).await {
                Err(error) if self.destination.has_new_run(&error).await? => *run = Some(self.destination.run()),
                saved => return saved.map(|it| it.ids),
            }
            self.with_bases(|bases| {
                let Some(mut proposed) = bases.proposed(self.file)? else { return Ok(()) };
                proposed.sent.iter_mut().for_each(|sent| sent.run = *run);
                bases.propose(self.file, &proposed)
            })?;
        }
        bail!("the peer keeps starting again")
    }

    async fn post(&self, base: &Base, request: &str, body: &Value) -> Result<Saved> {
        let path = format!("{}/{request}", document_path(&base.document(self.name)));
        self.destination.peer.post(&path, body).await
    }

    /// Finds out how much of an edit that was never answered is saved, or else fails. If none is, and the file still has
    /// the same `bytes`, returns its id: the request may yet be on its way, and only one of that id takes effect.
    pub(super) async fn finish_stopped_import(&self, bytes: &[u8]) -> Result<Option<String>> {
        let proposed = self.bases.map_or(Ok(None), |bases| bases.proposed(self.file))?;
        let Some(mut proposed) = proposed.filter(|it| it.fleet == self.destination.fleet.id) else { return Ok(None) };
        self.require_writable()?;
        if let Some(sent) = proposed.sent.clone() {
            let is_same = proposed.is_of(bytes);
            match self.fate_of(&proposed, &sent, (&sent.id, sent.inserted), !is_same).await? {
                Fate::Saved(ids) => note_edit(&mut proposed, &sent, ids),
                Fate::Unknown => return self.end_doubt(proposed, bytes).await.map(|()| None),
                fate => {
                    self.with_bases(|bases| bases.withdraw(self.file))?;
                    return Ok(Some(sent.id).filter(|_| is_same && matches!(fate, Fate::NotSaved)));
                }
            }
            for (id, part) in sent.parts(proposed.text.len()) {
                let inserted = proposed.text[part.clone()].chars().count() as u64;
                match self.fate_of(&proposed, &sent, (&id, inserted), true).await? {
                    Fate::Saved(ids) => note_part(&mut proposed, part.start, ids),
                    Fate::Unknown => return self.end_doubt(proposed, bytes).await.map(|()| None),
                    Fate::NotSaved | Fate::Forestalled => {
                        proposed.text.truncate(part.start);
                        proposed.digest = digest(&proposed.text);
                        break;
                    }
                }
            }
        }
        self.with_bases(|bases| bases.accept(self.file, &proposed)).map(|()| None)
    }

    /// A request that is not saved may still be on its way. If its text `is_sent_anew` under another id, it is forestalled.
    /// An empty edit takes one id, and so can only be told from one that has `inserted` more characters than that.
    async fn fate_of(
        &self,
        proposed: &Base,
        sent: &Sent,
        (id, inserted): (&str, u64),
        is_sent_anew: bool,
    ) -> Result<Fate> {
        let may_arrive = sent.run == Some(self.destination.run());
        let ids = match self.ask_after(proposed, sent, id).await? {
            Fate::NotSaved if is_sent_anew && may_arrive && inserted > 1 => {
                self.post(proposed, "edits", &json!({"id": id, "run": sent.run, "patches": []})).await?.ids
            }
            Fate::Saved(ids) => ids,
            fate => return Ok(fate),
        };
        Ok(if ids.0.len == 1 && inserted > 1 { Fate::Forestalled } else { Fate::Saved(ids) })
    }

    async fn ask_after(&self, proposed: &Base, sent: &Sent, id: &str) -> Result<Fate> {
        if proposed.peer != self.destination.key {
            return Ok(Fate::Unknown);
        }
        let run = sent.run.map(|run| format!("&run={}", String::from(run))).unwrap_or_default();
        let question = format!("{}/edits?id={id}{run}", document_path(&proposed.document(self.name)));
        let refusal = match self.destination.peer.get::<Saved>(&question).await {
            Err(error) if !Problem::may_pass(&error) => error.downcast::<Problem>()?,
            answer => return answer.map(|saved| Fate::Saved(saved.ids)),
        };
        let is_recent = since_1970().as_secs().abs_diff(sent.unix_seconds) < SECONDS_TO_RETRY;
        // A peer that lacks the document has not looked for a receipt.
        let has_looked = !matches!(refusal.code, Code::NoSuchDocument | Code::NotHeld);
        Ok(if is_recent && has_looked && !refusal.maybe_saved_before { Fate::NotSaved } else { Fate::Unknown })
    }

    /// Texts cannot tell an edit that was never saved from one that a colleague has undone. That does not matter only if
    /// the document reads just as the file does.
    async fn end_doubt(&self, proposed: Base, bytes: &[u8]) -> Result<()> {
        let (peer, is_own) = (self.destination.peer, proposed.peer == self.destination.key);
        ensure!(
            !is_own || self.options.force || peer.get::<Status>("/v1/status?members=false").await?.confirmed,
            "an earlier import of it may have been saved on a disk that is gone, and may yet come back; \
             wait until this peer has caught up, or go on with --force"
        );
        let held = compare(peer, &proposed.document(self.name), None).await?;
        if proposed.is_of(bytes) && held.text == proposed.text {
            let base = Base { origins: Origins::of(&held.runs), edition: held.edition, sent: None, ..proposed };
            return self.with_bases(|bases| bases.accept(self.file, &base));
        }
        ensure!(
            self.options.force,
            "an earlier import of it was never answered, and this peer cannot tell whether that was saved, so nothing is \
             brought in; import it on the same peer, or export to another folder and copy your changes there, or go on \
             with --force if the document never got them"
        );
        self.with_bases(|bases| bases.withdraw(self.file))
    }

    /// A backup can be restored from a disk that cannot be written.
    pub(super) fn with_bases(&self, change: impl FnOnce(&Bases) -> io::Result<()>) -> Result<()> {
        let bases = self.bases.filter(|bases| bases.is_writable());
        bases.map_or(Ok(()), change).with_context(|| format!("cannot write in {BASES}"))
    }
}

fn note_edit(base: &mut Base, sent: &Sent, ids: Ids) {
    base.origins.resolve(ids.0.start.plus(ids.0.len.saturating_sub(sent.inserted)));
    base.edition.ids.push(ids);
    base.sent = None;
}

fn note_part(base: &mut Base, first_byte: usize, ids: Ids) {
    base.origins.push(base.text[..first_byte].chars().count(), Origin::Saved(ids.0.start));
    base.edition.ids.push(ids);
}
