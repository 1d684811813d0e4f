//! People, who use this peer from their own devices. A person is no member: only this peer knows their devices.

mod credits;
mod pairing;
mod register;

pub(super) use credits::{Claim, Credits, SocketCredits};
pub(super) use register::Register;

use super::roles::{Caller, Role};
use super::{Answer, App, Body};
use axum::extract::{Path, State};
use axum::{Extension, Json};
use driftline_node::engine::system_wall;
use driftline_node::problem::Code;
use qrcodegen::{QrCode, QrCodeEcc};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Person {
    pub name: String,
    pub role: Role,
    /// Those that are signed in as this person.
    pub devices: Vec<Device>,
    /// The digits of their last pairing still work.
    pub has_digits: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Device {
    pub id: String,
    /// As it called itself.
    pub name: String,
    /// When it was paired.
    pub since: u64,
}

/// Those who may sign in here
#[utoipa::path(get, path = "/v1/people", responses((status = OK, body = [Person])))]
pub(super) async fn people(State(app): State<App>) -> Json<Vec<Person>> {
    let device = |it: &register::Paired| Device { id: it.id.clone(), name: it.name.clone(), since: it.since };
    let people = app.guard.people();
    let mut all = Vec::from_iter(people.entries().iter().map(|it| Person {
        name: it.name.to_string(),
        role: it.role(),
        devices: it.devices.iter().map(device).collect(),
        has_digits: people.has_digits(&it.name),
    }));
    all.sort_by_cached_key(|it| it.name.to_lowercase());
    Json(all)
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddPerson {
    pub name: String,
    /// If left out, a new person may write, and a known one keeps their role.
    #[schema(nullable = false)]
    pub read_only: Option<bool>,
    /// Where devices find the page, if that is behind a proxy: `https://ship.example/notes/`.
    #[schema(nullable = false)]
    pub address: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Pairing {
    pub name: String,
    pub role: Role,
    /// Of the page.
    pub address: String,
    /// Whether other machines can reach that address.
    pub is_shared: bool,
    /// Signs one device in. Its `code` also works in `POST /v1/sign-in`.
    pub link: String,
    /// The link as a QR code: a string for each row, with `#` for a dark square and a space for a light one.
    pub qr: Vec<String>,
    /// Can be typed instead.
    pub digits: String,
    pub expires: u64,
}

/// Add a person if need be, and get the codes that sign one device in, within ten minutes
#[utoipa::path(post, path = "/v1/people", request_body = AddPerson, responses((status = OK, body = Pairing)))]
pub(super) async fn add_person(State(app): State<App>, Body(it): Body<AddPerson>) -> Answer<Pairing> {
    let is_address =
        |it: &str| it.len() < 500 && !it.contains(['#', '?', ' ']) && it.starts_with("http") && it.contains("://");
    if !it.address.as_deref().is_none_or(is_address) {
        return Err(Code::Malformed.because("an address looks like https://ship.example/notes/"));
    }
    let shared = it.address.or(app.lan.describe().await.address);
    let is_shared = shared.is_some();
    let address = format!("{}/", shared.as_ref().unwrap_or(&app.own_address).trim_end_matches('/'));
    let (entry, codes) = app.guard.people().add(&it.name, it.read_only)?;
    outdate_backups(&app).await;
    let link = format!("{address}#code={}", codes.long);
    let qr = QrCode::encode_text(&link, QrCodeEcc::Low).expect("a QR code holds 2,900 bytes");
    let row = |y| String::from_iter((0..qr.size()).map(|x| if qr.get_module(x, y) { '#' } else { ' ' }));
    Ok(Json(Pairing {
        name: entry.name.to_string(),
        role: entry.role(),
        address,
        is_shared,
        qr: (0..qr.size()).map(row).collect(),
        link,
        digits: format!("{} {}", &codes.digits[..4], &codes.digits[4..]),
        expires: system_wall().unix_seconds + pairing::LIFETIME.as_secs(),
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct WhichPerson {
    /// Percent-encoded. Case does not matter.
    name: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct WhichDevice {
    /// The person's.
    name: String,
    /// As the list has it.
    id: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SignedOut {}

/// Remove a person, and sign all their devices out at once
#[utoipa::path(delete, path = "/v1/people/{name}", params(WhichPerson), responses((status = OK, body = SignedOut)))]
pub(super) async fn remove_person(State(app): State<App>, Path(it): Path<WhichPerson>) -> Answer<SignedOut> {
    app.guard.people().remove(&it.name)?;
    outdate_backups(&app).await;
    Ok(Json(SignedOut {}))
}

/// Sign one device out at once
#[utoipa::path(
    delete, path = "/v1/people/{name}/devices/{id}", params(WhichDevice), responses((status = OK, body = SignedOut))
)]
pub(super) async fn remove_device(State(app): State<App>, Path(it): Path<WhichDevice>) -> Answer<SignedOut> {
    app.guard.people().remove_device(&it.name, &it.id)?;
    outdate_backups(&app).await;
    Ok(Json(SignedOut {}))
}

/// Sign out the device that asks
#[utoipa::path(post, path = "/v1/sign-out", responses((status = OK, body = SignedOut)))]
pub(super) async fn sign_out(State(app): State<App>, Extension(caller): Extension<Caller>) -> Answer<SignedOut> {
    let person = caller.person.ok_or_else(|| Code::NoSuchPerson.because("this token is the peer's own"))?;
    // This comes first, since the removal ends the device's own requests too.
    outdate_backups(&app).await;
    app.guard.people().remove_device(&person.name, &person.device).map(|()| Json(SignedOut {}))
}

/// A backup is known for one by the commits that it lacks, and an idle peer makes none. Rights are taken away even if the disk
/// can take no commit.
async fn outdate_backups(app: &App) {
    let written = app.engine.inspect(|node| {
        node.peer.outdate_backups();
        Ok(())
    });
    if let Err(problem) = written.await {
        tracing::warn!("a backup that is put back may undo this change of people: {problem}");
    }
}
