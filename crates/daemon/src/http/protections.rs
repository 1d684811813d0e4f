//! Protected folders, which only some sites or members may change.

use super::{Answer, App, Body};
use axum::Json;
use axum::extract::{Path, State};
use driftline_node::engine::NodeView;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::{Protection, Request, Rewrite};
use driftline_protocol::change::is_valid_name;
use driftline_protocol::naming::composed;
use driftline_protocol::{Tables, followers_of, knowing_all_renames, protections as protections_of};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ProtectedFolder {
    pub folder: String,
    /// Every member at these may change it.
    pub sites: Vec<String>,
    /// So may these.
    pub members: Vec<String>,
    /// Whether this peer is one of those.
    pub is_editor: bool,
}

/// The protected folders, as far as this peer has heard
#[utoipa::path(get, path = "/v1/protections", responses((status = OK, body = [ProtectedFolder])))]
pub(super) async fn protections(State(app): State<App>) -> Answer<Vec<ProtectedFolder>> {
    let all = app.engine.inspect(|node| {
        let all = protections_of(&mut node.peer).into_iter();
        let describe = |(Protection { folder, sites, members, .. }, is_editor)| ProtectedFolder {
            folder,
            sites,
            members: node.names_of(&members),
            is_editor,
        };
        Ok(all.map(describe).collect())
    });
    all.await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct WhichFolder {
    /// The folder's name, percent-encoded.
    folder: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Protect {
    /// Names of sites or members. `site:` or `member:` before one says which is meant.
    pub editors: Vec<String>,
}

/// Operators only: let only these sites or members change what is in the folder
#[utoipa::path(
    put, path = "/v1/protections/{folder}", params(WhichFolder), request_body = Protect,
    responses((status = OK, body = [ProtectedFolder]))
)]
pub(super) async fn protect(
    State(app): State<App>,
    Path(WhichFolder { folder }): Path<WhichFolder>,
    Body(Protect { editors }): Body<Protect>,
) -> Answer<Vec<ProtectedFolder>> {
    set(app, &folder, Some(editors)).await
}

/// Operators only: let everyone change the folder again
#[utoipa::path(
    delete, path = "/v1/protections/{folder}", params(WhichFolder), responses((status = OK, body = [ProtectedFolder]))
)]
pub(super) async fn unprotect(State(app): State<App>, Path(it): Path<WhichFolder>) -> Answer<Vec<ProtectedFolder>> {
    set(app, &it.folder, None).await
}

async fn set(app: App, folder: &str, editors: Option<Vec<String>>) -> Answer<Vec<ProtectedFolder>> {
    let folder = composed(folder.strip_suffix('/').unwrap_or(folder)).into_owned();
    if !is_valid_name(&folder) || folder.split('/').any(|part| ["", ".", ".."].contains(&part)) {
        return Err(Code::BadName.because("name a folder, such as manuals or manuals/safety"));
    }
    let rewrite = app.engine.inspect(move |node| {
        let lines = Tables(&mut node.peer).lines(&Protection::TABLE)?.into_iter();
        let written = Vec::from_iter(lines.filter_map(|line| Some((Protection::parse(&line.text)?, line.text))));
        let mut all = Vec::from_iter(protections_of(&mut node.peer).into_iter().map(|(it, _)| it));
        let earlier = all.extract_if(.., |it| it.folder == folder).next();
        if editors.is_none() && earlier.is_none() {
            return Err(Code::NoSuchDocument.because(format!("{folder} is not protected")));
        }
        // A protection that has followed a rename gets a line of its own, so that either name can be opened alone.
        let families = written.iter().map(|(it, _)| &followers_of(&mut node.peer, it) | &[it.folder.clone()].into());
        let related = Vec::from_iter(families.filter(|it| it.contains(&folder)).flatten());
        all.retain(|it| related.contains(&it.folder));
        all.extend(editors.map(|editors| protection(node, folder.clone(), &editors)).transpose()?);
        let is_replaced = |name: &String| *name == folder || all.iter().any(|it| it.folder == *name);
        let remove = written.into_iter().filter(|(it, _)| is_replaced(&it.folder)).map(|(_, line)| line).collect();
        let add = all.into_iter().map(|it| knowing_all_renames(&mut node.peer, it).line()).collect();
        Ok(Rewrite { table: Protection::TABLE, remove, add, names: Vec::new() })
    });
    app.engine.request(Request::RewriteTables { rewrites: vec![rewrite.await?], needs_operator: true }).await?;
    protections(State(app)).await
}

fn protection(node: &NodeView, folder: String, editors: &[String]) -> Result<Protection, Problem> {
    let roster = Vec::from_iter(node.ledger()?.roster().iter().filter(|it| !it.standing.is_final()));
    let mut protection = Protection { folder, ..Protection::default() };
    for editor in editors {
        let (site, member) = match editor.split_once(':') {
            Some(("site", site)) => (Some(site), None),
            Some(("member", member)) => (None, Some(member)),
            _ => (Some(&**editor), Some(&**editor)),
        };
        let site = site.filter(|site| roster.iter().any(|it| it.profile.site == *site));
        match (site, roster.iter().find(|it| Some(&*it.profile.name) == member)) {
            (Some(site), Some(member)) if member.profile.site != site => {
                let advice = format!("{site} is a site, and a member at another; write site:{site} or member:{site}");
                return Err(Code::Malformed.because(advice));
            }
            (Some(site), _) => protection.sites.push(site.into()),
            (None, Some(member)) => protection.members.push(member.id),
            (None, None) => {
                return Err(Code::NoSuchMember.because(format!("there is no site or member called {editor}")));
            }
        }
    }
    if editors.is_empty() { Err(Code::Malformed.because("name at least one editor")) } else { Ok(protection) }
}
