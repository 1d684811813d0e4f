//! `conflicts` lists the passages that people changed while they were apart, and settles them.

use super::words::{count, harmless, list};
use super::{Format, say};
use crate::client::Client;
use crate::http::conflict_preview::{Rewording, rewordings};
use crate::http::conflicts::{Conflict, Settle, Settled, Side, parse};
use crate::http::status::Status;
use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

/// How much of each wording a warning quotes.
const QUOTED_CHARACTERS: usize = 40;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Conflicts {
    /// Only this document's
    doc: Option<String>,
    #[command(flatten)]
    format: Format,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(Subcommand)]
enum Action {
    /// Say how a passage should read, for everyone
    Settle {
        /// As the list has it
        id: String,
        #[command(flatten)]
        choice: Choice,
        /// Only print what it would do
        #[arg(long)]
        dry_run: bool,
    },
    /// Undo a settlement that was made on this peer, so that the conflict is back
    Reopen {
        /// As it was settled
        id: String,
    },
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct Choice {
    /// Take the wording with this number
    #[arg(long, value_name = "NUMBER")]
    side: Option<usize>,
    /// Put this in its place
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// Leave it as it reads
    #[arg(long)]
    keep: bool,
}

impl Conflicts {
    pub async fn run(self, peer: &Client) -> Result<()> {
        if let Some(Action::Reopen { id }) = &self.action {
            peer.post::<Settled>(&format!("/v1/conflicts/{:016x}/reopen", parse(id)?.0), &()).await?;
            return say("It reads as before, and is a conflict again.");
        }
        let all = fetch(peer, self.doc.as_deref()).await?;
        let Some(Action::Settle { id, choice, dry_run }) = self.action else {
            let Status { collisions, .. } = peer.get("/v1/status?members=false").await?;
            if collisions > 0 && self.doc.is_none() {
                eprintln!(
                    "note: renames or deletions have crossed too, in {}; see `driftline collisions`",
                    count(collisions, "document")
                );
            }
            return self.format.print(&all, |all| in_words(all));
        };
        let parsed = |id: &str| parse(id).ok();
        let conflict =
            all.iter().find(|it| parsed(&it.id).zip(parsed(&id)).is_some_and(|(a, b)| a.is_of_same_passage(b)));
        let conflict =
            conflict.context("no conflict has that id: it may be settled, or its passage may have changed")?;
        let text = match choice.side {
            Some(number) => {
                ensure!(
                    conflict.id == id,
                    "its wordings have changed since that list; see `driftline conflicts` again"
                );
                let side = number.checked_sub(1).and_then(|at| conflict.sides.get(at));
                let side = side.with_context(|| format!("it has {}", count(conflict.sides.len(), "wording")))?;
                ensure!(
                    !side.partial,
                    "only part of that wording is known, or choosing it might delete other text; give the whole passage with --text"
                );
                Some(side.text.clone())
            }
            None => choice.text,
        };
        let (result, place) =
            (result(conflict, text.as_deref()), format!("line {} of {}", conflict.line, harmless(&conflict.doc)));
        if dry_run {
            return say(format!("{result}Nothing has changed. Without --dry-run, that settles {place}."));
        }
        peer.post::<Settled>(&format!("/v1/conflicts/{id}/settle"), &Settle { text }).await?;
        say(format!("{result}Settled {place}. `driftline conflicts reopen {id}` undoes it."))
    }
}

/// The passage in its lines, with `[-what goes-]` and `{+what comes+}`.
fn result(Conflict { text, context: [before, after], .. }: &Conflict, wording: Option<&str>) -> String {
    let marked = |open, words: String, close| if words.is_empty() { words } else { format!("{open}{words}{close}") };
    let parts = rewordings(text, wording.unwrap_or(text)).into_iter();
    let parts = parts.map(|Rewording { kept, deleted, inserted }| {
        kept + &marked("[-", deleted, "-]") + &marked("{+", inserted, "+}")
    });
    indented(&format!("{before}{}{after}", String::from_iter(parts)))
}

fn indented(text: &str) -> String {
    match text {
        "" => "      (nothing)\n".into(),
        _ => String::from_iter(text.lines().map(|line| format!("      {}\n", harmless(line)))),
    }
}

async fn fetch(peer: &Client, doc: Option<&str>) -> Result<Vec<Conflict>> {
    let query = doc.map(|doc| format!("?doc={}", utf8_percent_encode(doc, NON_ALPHANUMERIC)));
    peer.get(&format!("/v1/conflicts{}", query.unwrap_or_default())).await
}

/// Names each conflict of one document, or of all, on standard error. Plain text cannot show them.
pub async fn warn(peer: &Client, doc: Option<&str>) -> Result<()> {
    let all = fetch(peer, doc).await?;
    for conflict in &all {
        eprintln!("warning: {}", harmless(&warning(conflict)));
    }
    if !all.is_empty() {
        eprintln!("note: people changed the same passage while they were apart; see `driftline conflicts`");
    }
    Ok(())
}

/// Wordings that are too long to quote whole are quoted from the word in which they first differ.
fn warning(Conflict { doc, line, text, sides, .. }: &Conflict) -> String {
    let in_common = |side: &Side| text.bytes().zip(side.had.bytes()).take_while(|(a, b)| a == b).count();
    let shared = text.floor_char_boundary(sides.iter().map(in_common).min().unwrap_or(0).saturating_sub(1));
    let shared = text[..shared].trim_end_matches(|c: char| !c.is_whitespace()).len();
    let skipped = if text.chars().count() > QUOTED_CHARACTERS { shared } else { 0 };
    let sides = sides.iter().map(|side| format!("{} had {}", author_of(side), quoted(&side.had, skipped)));
    format!(
        "{doc} has a conflict in line {line}: it reads {}, but {}",
        quoted(text, skipped),
        list(&Vec::from_iter(sides))
    )
}

fn author_of(side: &Side) -> &str {
    if side.author.is_empty() { "someone" } else { &side.author }
}

fn quoted(text: &str, skipped_bytes: usize) -> String {
    let (text, lead) = (&text[skipped_bytes..], if skipped_bytes > 0 { "…" } else { "" });
    let (start, is_cut) =
        (String::from_iter(text.chars().take(QUOTED_CHARACTERS)), text.chars().count() > QUOTED_CHARACTERS);
    if text.is_empty() { "nothing".into() } else { format!("\"{lead}{start}{}\"", if is_cut { "…" } else { "" }) }
}

fn in_words(all: &[Conflict]) -> String {
    if all.is_empty() {
        return "There are no conflicts.".into();
    }
    let mut words = String::new();
    for Conflict { id, doc, line, text, context: [before, after], sides, .. } in all {
        words += &format!("{id}  {}, line {line}\n", harmless(doc));
        if !before.is_empty() || !after.is_empty() {
            words += &format!("  In: {}[…]{}\n", harmless(before), harmless(after.trim_end()));
        }
        words += &format!("  It reads:\n{}", indented(text));
        for (number, side) in (1..).zip(sides) {
            let in_part = match side.partial {
                true if side.had.contains('…') => ", in part",
                true => ", which cannot be chosen",
                false => "",
            };
            words += &format!("  {number}. {} had{in_part}:\n{}", harmless(author_of(side)), indented(&side.had));
            if side.text != side.had {
                words += &format!("     Choosing it gives:\n{}", indented(&side.text));
            }
        }
        words += "\n";
    }
    words + "Settle one on the page, or with `driftline conflicts settle ID --side NUMBER`, `--text TEXT` or `--keep`."
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warning_quotes_the_part_in_which_long_wordings_differ() {
        let row = |end: &str| format!("Tromsø,69.6492,18.9553,1009.8,overcast\nRothera,{end}");
        let side = |author: &str, end| Side { author: author.into(), had: row(end), text: row(end), partial: false };
        let (id, context, position, after, before) = Default::default();
        let sides = vec![side("bo", "55"), side("ada", "48")];
        let conflict =
            Conflict { id, doc: "log".into(), position, line: 1, text: row("58"), context, after, before, sides };
        let expected = r#"it reads "…Rothera,58", but bo had "…Rothera,55" and ada had "…Rothera,48""#;
        assert_eq!(warning(&conflict), format!("log has a conflict in line 1: {expected}"));
    }
}
