//! Finding the links to attachments that the trash has been emptied of, such as an absent ship may have typed meanwhile.
//!
//! Only the documents in such a file's top-level folder are read, and only again when they have changed.

use super::described::name_of;
use super::last_part;
use crate::cli::words::count;
use crate::http::warnings::{Topic, Warning};
use crate::http::{Answer, App};
use axum::Json;
use axum::extract::State;
use driftline_attachments::driver;
use driftline_node::problem::Problem;
use driftline_protocol::Listed;
use driftline_protocol::api::Revision;
use driftline_protocol::naming::composed;
use driftline_protocol::selection::folder_of;
use percent_encoding::percent_decode_str;
use regex::Regex;
use serde::{Deserialize, Serialize};
use std::cmp;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tokio::sync::Mutex;
use utoipa::ToSchema;

/// For the sake of `status`, which the page asks for all the time.
const BETWEEN_CHECKS: Duration = Duration::from_secs(30);

/// The first group is a `[[wiki link]]`. The others are Markdown's three forms of target, and HTML's.
static LINK: LazyLock<Regex> = LazyLock::new(|| {
    let forms = r##"\[\[([^\]|#\n]+)|\]\(<([^>\n]+)>|\]\(([^) #?\n]+)|\]: +([^ #?\r\n]+)|(?:src|href)="([^"#?\n]+)"##;
    Regex::new(forms).expect("it is well formed")
});

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BrokenLink {
    pub doc: String,
    /// The attachment's.
    pub path: String,
    /// The operator who emptied the trash of it.
    pub emptied_by: String,
}

/// The emptied files whose paths hold nothing now.
#[derive(Default, PartialEq)]
struct Gone {
    /// With who emptied the trash of each.
    paths: BTreeMap<String, String>,
    /// Those paths by their last part, unless a file that is listed has that too.
    by_name: BTreeMap<String, String>,
}

#[derive(Default)]
struct Checked {
    at: Option<Instant>,
    gone: Gone,
    /// By the document's name.
    found: BTreeMap<Arc<str>, (Option<Revision>, BTreeSet<String>)>,
}

#[derive(Default)]
pub(in crate::http) struct LinkCheck {
    checked: Mutex<Checked>,
    count: AtomicUsize,
}

impl Gone {
    fn of(state: &driver::State) -> Gone {
        let catalog = state.keeper.catalog();
        let emptied = catalog.emptied().filter(|it| !catalog.live().contains_key(&it.path));
        let mut paths = BTreeMap::from_iter(emptied.map(|it| (it.path.clone(), name_of(state, it))));
        catalog.trash().values().for_each(|it| _ = paths.remove(&it.entry().path));
        let mut by_name = BTreeMap::from_iter(paths.keys().map(|path| (last_part(path).to_owned(), path.clone())));
        catalog.live().keys().for_each(|path| _ = by_name.remove(last_part(path)));
        Gone { paths, by_name }
    }

    /// Those that the document called `doc` links to.
    fn linked_in(&self, doc: &str, text: &str) -> BTreeSet<String> {
        let linked = |(_, target)| match target {
            Target::Name(name) => self.by_name.get(last_part(&name)).cloned(),
            Target::Path(path) => self.paths.contains_key(&path).then_some(path),
        };
        links_in(doc, text).filter_map(linked).collect()
    }
}

/// Where a link leads.
pub(super) enum Target {
    /// To the nearest file whose path ends so.
    Name(String),
    Path(String),
}

impl Target {
    /// Whether it is sure to lead to `path` from the document called `doc`, as the page follows it. The `namesakes` are the
    /// other files with that last part.
    pub fn means(&self, doc: &str, path: &str, namesakes: &[String]) -> bool {
        self.rank(doc, path, namesakes).is_gt()
    }

    /// The same, or another file is just as near.
    pub fn may_mean(&self, doc: &str, path: &str, namesakes: &[String]) -> bool {
        self.rank(doc, path, namesakes).is_ge()
    }

    /// How `path` compares with the nearest of the others.
    fn rank(&self, doc: &str, path: &str, namesakes: &[String]) -> cmp::Ordering {
        let name = match self {
            Target::Path(it) => return if it == path { cmp::Ordering::Greater } else { cmp::Ordering::Less },
            Target::Name(name) if last_part(name) != last_part(path) => return cmp::Ordering::Less,
            Target::Name(name) => name,
        };
        let (beside, ending) = (resolved(doc, name), format!("/{}", name.trim_start_matches('/')));
        let nearness = |file: &str| {
            let shared =
                doc.rsplit_once('/').into_iter().flat_map(|(folder, _)| folder.split('/')).zip(file.split('/'));
            let nearness = (file == beside, shared.take_while(|(one, other)| one == other).count());
            (nearness.0 || format!("/{file}").to_lowercase().ends_with(&ending.to_lowercase())).then_some(nearness)
        };
        let best_other = namesakes.iter().filter_map(|other| nearness(other)).max();
        nearness(path).map_or(cmp::Ordering::Less, |own| Some(own).cmp(&best_other))
    }
}

/// The path that a relative one stands for in the document called `doc`.
fn resolved(doc: &str, target: &str) -> String {
    let mut parts = Vec::from_iter(doc.split('/'));
    parts.truncate(if target.starts_with('/') { 0 } else { parts.len() - 1 });
    for part in target.split('/').filter(|part| !["", "."].contains(part)) {
        if part == ".." { _ = parts.pop() } else { parts.push(part) }
    }
    composed(&parts.join("/")).into_owned()
}

/// Those of the document called `doc`, each with the bytes of `text` that spell it.
pub(super) fn links_in<'a>(doc: &'a str, text: &'a str) -> impl Iterator<Item = (Range<usize>, Target)> + 'a {
    LINK.captures_iter(text).filter_map(move |link| {
        if let Some(name) = link.get(1) {
            return Some((name.range(), Target::Name(composed(name.as_str()).into_owned())));
        }
        let spelt = link.iter().skip(2).flatten().next()?;
        let target = percent_decode_str(spelt.as_str()).decode_utf8_lossy();
        Some((spelt.range(), Target::Path(resolved(doc, &target))))
    })
}

async fn check(app: &App, checked: &mut Checked) -> Result<Vec<BrokenLink>, Problem> {
    checked.at = Some(Instant::now());
    let gone = app.attachments.look(|state, _| Ok(Gone::of(state))).await?;
    let mut before = std::mem::take(&mut checked.found);
    if gone != checked.gone {
        (checked.gone, before) = (gone, BTreeMap::new());
    }
    let folders = BTreeSet::from_iter(checked.gone.paths.keys().map(|path| folder_of(path).into_owned()));
    let docs = app.engine.glance(move |node| {
        let all = if folders.is_empty() { Vec::new() } else { Listed::all(&node.peer)? };
        let near = all.into_iter().filter(|it| folders.contains(&*folder_of(&it.name)));
        Ok(Vec::from_iter(near.map(|it| (node.peer.revision(&it.name), it))))
    });
    for (revision, Listed { name, identity, .. }) in docs.await? {
        let paths = match before.remove(&name) {
            Some((then, paths)) if then == revision => paths,
            _ => {
                // One that is damaged, or has gone since it was listed, is tried again next time.
                let Ok(text) = app.engine.inspect(move |node| Ok(node.peer.peek(&identity)?)).await else { continue };
                checked.gone.linked_in(&name, &text)
            }
        };
        checked.found.insert(name, (revision, paths));
    }
    let links = checked.found.iter().flat_map(|(doc, (_, paths))| paths.iter().map(move |path| (doc, path)));
    let links = Vec::from_iter(links.map(|(doc, path)| BrokenLink {
        doc: doc.to_string(),
        path: path.clone(),
        emptied_by: checked.gone.paths[path].clone(),
    }));
    app.link_check.count.store(links.len(), Ordering::Relaxed);
    Ok(links)
}

/// By the last check. It starts another if that is old, and does not wait for it.
pub(in crate::http) fn warning(app: &App) -> Option<Warning> {
    let (app, links) = (app.clone(), app.link_check.count.load(Ordering::Relaxed));
    tokio::spawn(async move {
        let Ok(mut checked) = app.link_check.checked.try_lock() else { return };
        let is_due = checked.at.is_none_or(|at| at.elapsed() > BETWEEN_CHECKS);
        if is_due && app.attachments.glance(|state| state.keeper.catalog().emptied().next().is_some()).await {
            let _next_time = check(&app, &mut checked).await;
        }
    });
    (links > 0).then(|| Warning {
        topic: Topic::Attachments,
        text: format!("Documents have {} to attachments that the trash has been emptied of.", count(links, "link")),
    })
}

/// List the documents' links to attachments that the trash has been emptied of
#[utoipa::path(get, path = "/v1/broken-links", responses((status = OK, body = [BrokenLink])))]
pub(in crate::http) async fn broken_links(State(app): State<App>) -> Answer<Vec<BrokenLink>> {
    check(&app, &mut *app.link_check.checked.lock().await).await.map(Json)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wiki_link_means_only_the_nearest_file_of_its_name() {
        let means = |doc: &str, text: &str, namesakes: &[&str]| {
            let namesakes = Vec::from_iter(namesakes.iter().map(|it| it.to_string()));
            links_in(doc, text).any(|(_, target)| target.means(doc, "ice/2027/a.png", &namesakes))
        };
        assert!(means("ice/2026/log.md", "![[a.png]]", &[]));
        assert!(!means("ice/2026/log.md", "![[2026/a.png]]", &[]));
        for (doc, text, leads_there) in [
            ("ice/2026/log.md", "![[a.png]]", false),
            ("ice/2026/may/log.md", "![[a.png]]", false),
            ("ice/log.md", "![[a.png]]", false),
            ("ice/2027/log.md", "![[2026/a.png]]", false),
            ("ice/2027/log.md", "![[a.png]]", true),
            ("ice/2027/may/log.md", "![[a.png]]", true),
            ("ice/2026/log.md", "![[2027/a.png]]", true),
            ("ice/2026/log.md", "![[../2027/a.png]]", true),
        ] {
            assert_eq!(means(doc, text, &["ice/2026/a.png"]), leads_there, "{text} in {doc}");
        }
    }

    #[test]
    fn every_form_of_link_is_followed_from_its_document() {
        let path = "ice/img/a b.png";
        let gone =
            Gone { paths: [(path.into(), "ada".into())].into(), by_name: [("a b.png".into(), path.into())].into() };
        let is_linked = |text| !gone.linked_in("ice/2027/log.md", text).is_empty();
        for text in [
            "![x](../img/a%20b.png \"title\")",
            "[x](<.././img/a b.png>)",
            "![[a b.png|200]]",
            "[x]: /ice/img/a%20b.png#page=2",
            "<img src=\"../img/a b.png\">",
        ] {
            assert!(is_linked(text), "{text}");
        }
        assert!(!is_linked("![x](img/a%20b.png) and ../img/a b.png"));
    }
}
