//! `history` and `diff`.

use super::words::{count, harmless, harmless_lines, list, table};
use super::{Format, print, say};
use crate::client::{Client, document_path, segment};
use crate::http::history::{Changes, EarlierText, EarlierVersion, Erased, Look, Part, PartKind};
use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use std::io::IsTerminal;

/// Unchanged lines on each side of a change.
const CONTEXT: usize = 2;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct History {
    #[command(subcommand)]
    action: Option<Action>,
    #[arg(required = true)]
    doc: Option<String>,
    /// Print the text of the version with this id
    #[arg(long, value_name = "ID")]
    version: Option<String>,
    /// List only the newest so many
    #[arg(short = 'n', long, value_name = "COUNT", conflicts_with = "version")]
    limit: Option<usize>,
    #[command(flatten)]
    format: Format,
}

#[derive(Subcommand)]
enum Action {
    /// Have every peer forget a document's earlier versions, as after a leaked secret; operators only
    Erase {
        doc: String,
        /// Go ahead, though it cannot be undone
        #[arg(long)]
        yes: bool,
    },
}

impl History {
    pub async fn run(self, peer: &Client) -> Result<()> {
        let History { action, doc, version, limit, format } = self;
        if let Some(Action::Erase { doc, yes }) = action {
            let warning = "every peer will forget all earlier versions of this document, and keep its present text";
            ensure!(yes, "{warning}; first delete the secret from that and settle its conflicts, and then add `--yes`");
            peer.delete::<Erased>(&format!("{}/versions", document_path(&doc))).await?;
            return say(
                "Erased here. Every other peer does the same when it hears of this.\nAnother operator's laptop keeps a hidden copy for seven days, unless this is run there too.",
            );
        }
        let path = format!("{}/versions", document_path(&doc.unwrap_or_default()));
        if let Some(id) = version {
            let found: EarlierText = peer.get(&format!("{path}/{}", segment(&id))).await?;
            return match (format.json, std::io::stdout().is_terminal()) {
                (true, _) => format.print(&found, |_| String::new()),
                (false, true) => print(&harmless_lines(&found.text)),
                (false, false) => print(&found.text),
            };
        }
        let query = limit.map(|limit| format!("?limit={limit}")).unwrap_or_default();
        format.print(&peer.get::<Vec<EarlierVersion>>(&(path + &query)).await?, |all| list_of(all))
    }
}

/// In the form that `--since` and `--before` take.
fn time(unix_seconds: u64) -> String {
    let time = unix_seconds.try_into().ok().and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
    time.unwrap_or(jiff::Timestamp::MAX).to_string()
}

fn list_of(versions: &[EarlierVersion]) -> String {
    let rows = versions.iter().map(|EarlierVersion { id, at, began, authors, added, deleted }| {
        let changes = [("typed", added), ("deleted", deleted)].into_iter().filter(|(_, number)| **number > 0);
        let changes = Vec::from_iter(changes.map(|(verb, number)| format!("{verb} {}", count(*number, "character"))));
        match authors.is_empty() {
            true => [id.clone(), time(*at), String::new(), "the oldest text that this peer has".into()],
            false => [id.clone(), began.clone(), list(authors), changes.join(", ")],
        }
    });
    table(["version", "when", "who", "what"], rows)
}

#[derive(Args)]
pub struct Diff {
    doc: String,
    /// The old version [default: the one before the new]
    #[arg(long, value_name = "ID", group = "old")]
    from: Option<String>,
    /// Compare with the text that this peer had at a time, such as 2027-01-04T10:30:00Z
    #[arg(long, value_name = "TIME", group = "old")]
    since: Option<String>,
    /// Show what has changed since you last looked, here or in the page
    #[arg(long, group = "old", conflicts_with = "to")]
    unseen: bool,
    /// The new version [default: the present text]
    #[arg(long, visible_alias = "version", value_name = "ID")]
    to: Option<String>,
    #[command(flatten)]
    format: Format,
}

impl Diff {
    pub async fn run(self, peer: &Client) -> Result<()> {
        let Diff { doc, from, mut since, unseen, to, format } = self;
        let (path, mut seen) = (document_path(&doc), None);
        if unseen {
            seen = peer.post::<Look>(&format!("{path}/looks"), &()).await?.before;
            since = seen.is_none().then(|| jiff::Timestamp::UNIX_EPOCH.to_string());
        }
        let given = [("from", from), ("since", since), ("seen", seen), ("to", to)].into_iter();
        let query = Vec::from_iter(given.filter_map(|(name, value)| Some(format!("{name}={}", segment(&value?)))));
        let changes: Changes = peer.get(&format!("{path}/changes?{}", query.join("&"))).await?;
        format.print(&changes, |changes| in_words(&changes.parts))
    }
}

/// Whole lines of both texts, which begin and end together.
#[derive(Default)]
struct Block<'a> {
    old: String,
    new: String,
    changes: Vec<&'a Part>,
}

fn blocks(parts: &[Part]) -> Vec<Block<'_>> {
    let (mut blocks, mut open) = (Vec::new(), Block::default());
    let is_whole = |text: &str| text.is_empty() || text.ends_with('\n');
    for part in parts {
        let is_same = part.kind == PartKind::Same;
        for line in part.text.split_inclusive(|c| is_same && c == '\n') {
            let has_ended = is_whole(&open.old) && is_whole(&open.new) && open.old.len() + open.new.len() > 0;
            if has_ended && (is_same || open.changes.is_empty()) {
                blocks.push(std::mem::take(&mut open));
            }
            open.old += if part.kind == PartKind::Added { "" } else { line };
            open.new += if part.kind == PartKind::Deleted { "" } else { line };
            open.changes.extend((!is_same).then_some(part));
        }
    }
    blocks.push(open);
    blocks
}

/// Like a unified diff, with who did what above each change.
fn in_words(parts: &[Part]) -> String {
    let (blocks, mut out, mut line, mut shown) = (blocks(parts), String::new(), 1, None);
    let marked = |mark: char, text: &str| String::from_iter(text.lines().map(|line| format!("{mark} {line}\n")));
    for (at, block) in blocks.iter().enumerate() {
        let near = &blocks[at.saturating_sub(CONTEXT)..blocks.len().min(at + CONTEXT + 1)];
        if near.iter().any(|block| !block.changes.is_empty()) {
            if shown.replace(at).is_none_or(|last| last + 1 < at) {
                out += &format!("@@ line {line}\n");
            }
            out.extend(block.changes.iter().map(|part| credit(part)));
            match block.changes.is_empty() {
                true => out += &marked(' ', &block.new),
                false => out += &(marked('-', &block.old) + &marked('+', &block.new)),
            }
        }
        line += block.new.lines().count();
    }
    if out.is_empty() { "No changes.".into() } else { out }
}

fn credit(Part { kind, text, author, at, deletion }: &Part) -> String {
    const QUOTED: usize = 40;
    let what = match text.chars().count() {
        len if len > QUOTED || text.trim().is_empty() => count(len, "character"),
        _ => format!("\"{}\"", harmless(text.trim())),
    };
    let verb = if *kind == PartKind::Added { "typed" } else { "deleted" };
    let way_back = deletion.as_ref().map(|id| format!(" (restore with --deletion {id})")).unwrap_or_default();
    format!("# {} {verb} {what}, {}{way_back}\n", author.as_deref().unwrap_or_default(), time(at.unwrap_or_default()))
}
