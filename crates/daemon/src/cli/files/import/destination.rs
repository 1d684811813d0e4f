//! The peer that an import goes to, as it stood when that began.

use crate::cli::files::bases::take_turn;
use crate::client::Client;
use crate::http::fleet::Fleet;
use crate::http::status::Status;
use anyhow::Result;
use driftline_node::Folder;
use driftline_node::ids::RunTag;
use std::fs::File;

pub struct Destination<'a> {
    pub peer: &'a Client,
    pub key: String,
    pub run: RunTag,
    pub is_confirmed: bool,
    pub fleet: Fleet,
    _turn: File,
}

impl Destination<'_> {
    /// Two files with the same new lines may have no bases in common, and each must see what the other has done.
    pub async fn take_turn<'a>(folder: &Folder, peer: &'a Client) -> Result<Destination<'a>> {
        let turn = crate::platform::open_import_turn(folder)?;
        take_turn(&turn, "another import on this peer")?;
        let fleet = peer.get("/v1/fleet").await?;
        let Status { key, run, confirmed: is_confirmed, .. } = peer.get("/v1/status?members=false").await?;
        Ok(Destination { peer, key, run, is_confirmed, fleet, _turn: turn })
    }

    /// The fleet has members at other sites, and none of them is in contact.
    pub fn is_cut_off(&self) -> bool {
        let members = self.fleet.members.iter().filter(|it| !it.standing.is_final());
        let site = members.clone().find(|it| it.key == self.key).map(|it| &it.site);
        let mut elsewhere = members.filter(|it| Some(&it.site) != site).peekable();
        elsewhere.peek().is_some() && !elsewhere.any(|it| it.in_contact)
    }

    /// Then no edit that it lacks can come from anywhere.
    pub fn is_whole_fleet(&self) -> bool {
        self.fleet.members.len() == 1 && self.is_confirmed
    }
}
