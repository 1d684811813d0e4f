//! Bringing home the edits of a fork's abandoned side.

use super::{Answer, App, Body};
use axum::Json;
use axum::extract::State;
use data_encoding::BASE64;
use driftline_attachments::catalog::{self, Homecoming};
use driftline_attachments::driver::{BroughtFiles, OldList};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::{AbandonedCopy, Brought, Protection, Reply, Request};
use driftline_protocol::ledger::Standing;
use driftline_protocol::{OldLine, Tables, known_as, protections};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::ToSchema;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Abandoned {
    /// One document, or the rest, as `driftline bring-home` has read it from a stopped peer's folder. Its form may change.
    copy: String,
}

impl Abandoned {
    pub fn of(copy: &impl Serialize) -> Abandoned {
        Abandoned { copy: BASE64.encode(&postcard::to_allocvec(copy).expect("a vector takes any copy")) }
    }

    fn open<T: DeserializeOwned>(&self) -> Result<T, Problem> {
        let copy = BASE64.decode(self.copy.as_bytes()).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
        copy.ok_or_else(|| Code::Malformed.because("`copy` cannot be read"))
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct BroughtHome {
    /// What the document is called on this side.
    pub name: String,
    pub trashed: bool,
    /// That side's rename, trashing or return from the trash has just been made here.
    pub refiled: bool,
    /// From left to right.
    pub edits: Vec<BroughtEdit>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct BroughtEdit {
    pub inserted: String,
    pub deleted: String,
    /// The text that it followed is deleted on this side.
    pub moved: bool,
    /// It was not made, since it may undo work on this side.
    pub held_back: bool,
}

/// Make anew the edits to one document that only a fork's abandoned side has
#[utoipa::path(post, path = "/v1/bring-home", request_body = Abandoned, responses((status = OK, body = BroughtHome)))]
pub(super) async fn bring_home(State(app): State<App>, Body(it): Body<Abandoned>) -> Answer<BroughtHome> {
    let copy: Arc<AbandonedCopy> = Arc::new(it.open()?);
    let lent = copy.clone();
    let look = app.engine.inspect(move |node| Ok((lent.obstacle(node.ledger()?), known_as(&node.peer, &lent))));
    let (obstacle, before) = look.await?;
    if let Some(why) = obstacle {
        return Err(Code::Denied.because(why));
    }
    match app.engine.request(Request::BringHome(Arc::unwrap_or_clone(copy).into())).await? {
        Reply::BroughtHome(doc, edits) => {
            let edit = |Brought { inserted, deleted, is_moved, is_held_back }| BroughtEdit {
                inserted,
                deleted,
                moved: is_moved,
                held_back: is_held_back,
            };
            let edits = edits.into_iter().map(edit).collect();
            let refiled = before.is_some_and(|it| (&it.name, it.is_trashed) != (&doc.name, doc.is_trashed));
            Ok(Json(BroughtHome { name: doc.name.to_string(), trashed: doc.is_trashed, refiled, edits }))
        }
        other => unreachable!("a copy was answered with {other:?}"),
    }
}

/// What an old folder has beside its documents.
#[derive(Serialize, Deserialize)]
pub struct TheRest {
    pub side: AbandonedCopy,
    pub files: OldList,
    pub erasures: Vec<OldLine>,
    pub protections: Vec<OldLine>,
    /// No attachment of this side goes to the trash.
    pub keeps_files: bool,
    /// Without it, the answer only says what is `lacking`.
    pub apply: bool,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct RestBroughtHome {
    /// The paths of the attachments whose bytes this peer lacks, by hash and size. Upload those, and ask again.
    pub lacking: Vec<(String, String)>,
    /// A sentence for each attachment that has come, or has changed as on that side.
    pub brought: Vec<String>,
    /// One for each on which the sides still differ.
    pub differing: Vec<String>,
    /// One for each thing that has not come home.
    pub faults: Vec<String>,
}

/// Bring home the attachments of a fork's abandoned side, and name the orders that only that side has had
#[utoipa::path(post, path = "/v1/bring-home/rest", request_body = Abandoned, responses((status = OK, body = RestBroughtHome)))]
pub(super) async fn bring_home_the_rest(State(app): State<App>, Body(it): Body<Abandoned>) -> Answer<RestBroughtHome> {
    let TheRest { side, files, erasures, protections: protected, keeps_files, apply } = it.open()?;
    let owner = side.owner;
    let look = app.engine.inspect(move |node| {
        side.obstacle(node.ledger()?).map_or(Ok(()), |why| Err(Code::Denied.because(why)))?;
        let revoked = node.ledger()?.roster().iter().filter(|it| it.standing == Standing::Revoked);
        let revoked = Vec::from_iter(revoked.map(|it| it.profile.key));
        let (ours, tables) = (protections(&mut node.peer), Tables(&mut node.peer));
        let is_unheard = |it: &&OldLine| {
            it.is_operators && it.author.is_some_and(|key| !revoked.contains(&key)) && !tables.has_had(it)
        };
        // They are not given again unasked: an erasure would take this side's history too, and the editors may be strangers here.
        let erased = erasures.iter().filter(is_unheard).map(|OldLine { text: name, .. }| {
            format!("{name}: that side erased its history, and this side has not. To do so, run `driftline history erase`.")
        });
        let protected = protected.iter().filter(is_unheard).filter_map(|it| Protection::parse(&it.text));
        let protected = protected.filter(|it| ours.iter().all(|(ours, _)| ours.line() != it.line())).map(|it| {
            format!("{}/: that side protected it, and this side has not done so alike. To do so, run `driftline folders protect`.", it.folder)
        });
        Ok((Vec::from_iter(erased.chain(protected)), revoked))
    });
    let (faults, revoked) = look.await?;
    let may_be_revoked = owner.map_or(!revoked.is_empty(), |it| revoked.contains(&it));
    let files = if may_be_revoked { files.without_additions() } else { files };
    let mut home = RestBroughtHome { faults, ..RestBroughtHome::default() };
    if apply {
        let BroughtFiles { news, refused } =
            app.attachments.bring_home(files.clone(), revoked.clone(), keeps_files).await?;
        for (catalog::Entry { path, state, .. }, homecoming) in news {
            let (list, what) = match (homecoming, state == catalog::State::Live) {
                (Homecoming::Added, true) => (&mut home.brought, "attached".into()),
                (Homecoming::Added, false) => (&mut home.brought, "it is in the trash, as on that side".into()),
                (Homecoming::Refiled, true) => (&mut home.brought, "it is now listed there, as on that side".into()),
                (Homecoming::Refiled, false) => (&mut home.brought, "moved to the trash, as on that side".into()),
                (Homecoming::Differs(_), false) => {
                    (&mut home.differing, "that side had deleted it, and here it stays".into())
                }
                (Homecoming::Differs(None), true) => (&mut home.differing, "this side has deleted it".into()),
                (Homecoming::Differs(Some(here)), true) => (&mut home.differing, format!("this side calls it {here}")),
            };
            list.push(format!("{path}: {what}."));
        }
        let refused = refused.into_iter();
        home.faults.extend(
            refused.map(|(folder, why)| format!("The attachments in {folder} have not come home: {}.", why.detail)),
        );
    }
    home.lacking.extend(
        app.attachments.lacking(files, revoked).await?.into_iter().map(|(blob, path)| (blob.to_string(), path)),
    );
    Ok(Json(home))
}
