//! What `import` tells its user to look at.

use crate::cli::words::count;
use crate::files::base::Base;
use crate::files::diff::hunks;
use crate::files::lines::Lines;
use crate::files::merge::{Finding, written_by_others};
use crate::files::origins::Origins;
use crate::files::replaced::Report;
use crate::http::documents::Compared;
use crate::http::fleet::Fleet;
use std::path::Path;

/// How many lines one warning names or quotes.
const MAX_NAMED: usize = 20;
const MAX_QUOTED_CHARS: usize = 200;

pub fn of_merge(name: &str, mut findings: Vec<(Finding, usize)>) -> Option<String> {
    findings.sort_unstable();
    let sentences = findings.chunk_by(|a, b| a.0 == b.0).map(|alike| {
        let what = match alike[0].0 {
            Finding::Conflict => format!(
                "someone else had changed the same passage of {name}; no wording was dropped, and it is a conflict \
                 until somebody settles it"
            ),
            Finding::Same => format!("someone else had made the same change to {name}, and it counts once"),
            Finding::Heading => {
                format!("you and someone else have changed a heading of {name} and what stands under it, one each")
            }
            Finding::Beside => format!("someone else had written or moved lines of {name} right where you did"),
        };
        format!("{what}, so look at line {}", some_of(alike.iter().map(|(_, line)| line.to_string())))
    });
    sentences.reduce(|all, next| format!("{all}; {next}"))
}

/// What `--replace` is about to take from colleagues. Without a base, all of the document is theirs.
pub fn erased(name: &str, base: Option<&Base>, held: &Compared, file: &str) -> Option<String> {
    let whose = if base.is_some() { "written since its file was exported" } else { "that its file lacks" };
    let none = Base::default();
    let base = base.unwrap_or(&none);
    let lines = written_by_others((&base.text, &base.origins), (&held.text, &Origins::of(&held.runs)), file);
    if lines.is_empty() {
        let has_changed = !base.text.is_empty() && base.text != held.text;
        return has_changed.then(|| format!("replacing {name} undoes what was changed since its file was exported"));
    }
    Some(format!("replacing {name} erases {} {whose}: {}", count(lines.len(), "line"), quoted(&lines)))
}

pub fn overruled(name: &str, lines: &[String]) -> Option<String> {
    (!lines.is_empty()).then(|| {
        format!(
            "{name} has been changed since your editor may have loaded it, so your save does not undo that for {}; \
             if it should, settle that with `driftline conflicts`",
            quoted(lines)
        )
    })
}

pub fn replaced(report: &Report, folder: Option<&Path>) -> String {
    format!(
        "a save of {} has replaced {}, which its editor may never have had; to keep that too, run \
         `driftline mirror {:?} --put-back {}`",
        report.file.display(),
        quoted(&report.replaced.lines),
        folder.unwrap_or("FOLDER".as_ref()),
        report.id
    )
}

/// An editor that had the file open when `mirror` took it away has saved it again, or somebody has begun a new one.
pub fn vacated(file: &Path, now: Option<String>) -> String {
    let fate = now.map_or("is in the trash".into(), |name| format!("is now called {name}"));
    format!(
        "{} makes a new document, since the one that it was {fate}; if you meant to change that, do it there",
        file.display()
    )
}

/// `now` is the name of the document that says just what the file does, unless that is in the trash.
pub fn older_copy(file: &Path, now: Option<&str>) -> String {
    let fate = now.map_or("is in the trash".into(), |name| format!("is now called {name}"));
    format!("{} is a copy of a document that {fate}, so it follows that and makes no new one", file.display())
}

fn quoted(lines: &[impl AsRef<str>]) -> String {
    some_of(lines.iter().map(AsRef::as_ref).map(|line| match line.char_indices().nth(MAX_QUOTED_CHARS) {
        Some((end, _)) => format!("\"{}…\"", &line[..end]),
        None => format!("\"{line}\""),
    }))
}

/// What the base has and the document lacks counts as deleted. But it may never have come, if the peer that exported
/// it is retired, forked or away, and the user may be about to wipe that one.
pub fn left_behind(file: &Path, fleet: &Fleet, base: &Base, held: &Compared) -> Option<String> {
    let exporter = fleet.members.iter().find(|member| member.key == base.peer);
    let is_missed = !held.lacks.is_empty() || held.discarded;
    // A delete that cleanup has passed leaves no id to miss.
    if !is_missed && exporter.is_some_and(|it| it.in_contact) {
        return None;
    }
    let [old, new] = Lines::of([&base.text, &held.text]);
    let hunks = hunks(&old.all, &new.all);
    let line = 1 + hunks.first()?.old.start;
    Some(format!(
        "{} was exported on {}, and the document differs from that in {}, from line {line}; {}. What was exported is not \
         imported, so copy any of it that should stay",
        file.display(),
        exporter.map_or("another peer", |it| &it.name),
        count(hunks.len(), "place"),
        if is_missed {
            "this peer lacks some of its edits"
        } else {
            "it was changed since, or those edits never arrived"
        },
    ))
}

fn some_of(all: impl ExactSizeIterator<Item = String>) -> String {
    let more = if all.len() > MAX_NAMED { " and more" } else { "" };
    Vec::from_iter(all.take(MAX_NAMED)).join(", ") + more
}

/// `--replace` on the whole folder would undo colleagues' work in every other document.
pub const WAIT_OR_REPLACE_ONE: &str =
    "wait until it has caught up, or import this one file by itself with --replace, and not its folder";
