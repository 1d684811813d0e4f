//! A ticket: an invitation, and whom to show it to. It is one word, which survives e-mail and a double click.

use crate::folder::{Contact, Contacts, Folder, Settings};
use data_encoding::BASE32_DNSSEC;
use driftline_protocol::identity::{Invitation, PeerId, misspelt_site};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

const PREFIX: &str = "driftline";
const FORMAT: char = '4';

/// What a newcomer needs in order to join. It is written with `to_string`, and read with `parse`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    /// The random number that tells this fleet from any other.
    pub fleet: u64,
    /// The secret that shows that an operator has invited its holder.
    pub invitation: Invitation,
    /// A member that has read the ledger this far has heard of the invitation.
    pub issued: u64,
    /// Members to dial, the best first.
    pub contacts: Vec<Contact>,
    /// Some of the fleet's sites, so that `join` can catch a misspelling at once. The council catches the rest.
    pub sites: Vec<String>,
    /// Who can vouch for it, if it was made with no council in reach. It follows the rest, and only if there is one.
    #[serde(skip)]
    pub inviter: Option<PeerId>,
}

impl Ticket {
    /// Fails if the fleet is known to spell that site with other capitals.
    pub fn check_site(&self, site: &str) -> anyhow::Result<()> {
        match misspelt_site(site, self.sites.iter().map(String::as_str)) {
            Some(meant) => anyhow::bail!("the fleet spells that site {meant:?}; write it so, or choose another name"),
            None => Ok(()),
        }
    }
}

impl Folder {
    /// Makes a new peer here, which joins the fleet that issued `ticket` when it is first run.
    pub fn join(&self, ticket: Ticket, settings: &Settings) -> anyhow::Result<()> {
        ticket.check_site(&settings.site)?;
        let unfinished = self.begin(settings, &crate::transport::Secret(crate::random()))?;
        self.save_contacts(&ticket.into())?;
        unfinished.finish()
    }
}

/// What a peer knows that has only this ticket.
impl From<Ticket> for Contacts {
    fn from(Ticket { fleet, invitation, issued, contacts, inviter, .. }: Ticket) -> Contacts {
        Contacts {
            fleet: Some(fleet),
            invitation: Some(invitation),
            inviter,
            as_of: issued,
            peers: contacts,
            ..Contacts::default()
        }
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_allocvec(self).map_err(|_| fmt::Error)?;
        bytes.extend(self.inviter.iter().flat_map(|inviter| inviter.0.to_le_bytes()));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        write!(f, "{PREFIX}{FORMAT}{}", BASE32_DNSSEC.encode(&bytes))
    }
}

impl FromStr for Ticket {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Ticket, Self::Err> {
        let text: String = text.split_whitespace().collect();
        let text =
            text.strip_prefix(PREFIX).ok_or("this is not a ticket; an operator gets one with `driftline invite`")?;
        let text = text.strip_prefix(FORMAT).ok_or("this ticket is from another version of Driftline")?;
        let bytes = BASE32_DNSSEC.decode(text.as_bytes()).unwrap_or_default();
        let whole = bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum);
        whole
            .and_then(|(body, _)| postcard::take_from_bytes(body).ok())
            .map(|(ticket, rest)| Ticket {
                inviter: rest.try_into().ok().map(u16::from_le_bytes).map(PeerId),
                ..ticket
            })
            .ok_or("this ticket is cut short or mistyped; copy it again")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_protocol::identity::Key;

    #[test]
    fn a_ticket_survives_line_breaks_and_not_a_missing_letter() {
        let contact = Contact {
            key: Key([3; 32]),
            name: "ada".into(),
            address: Some("ada.example:7701".into()),
            local_address: None,
        };
        let ticket = Ticket {
            fleet: 9,
            invitation: Invitation([7; 16]),
            issued: 300,
            contacts: vec![contact],
            sites: vec!["hut".into()],
            inviter: None,
        };
        let vouched = Ticket { inviter: Some(PeerId(300)), ..ticket.clone() };
        assert_eq!(vouched.to_string().parse(), Ok(vouched));
        let text = ticket.to_string();
        assert_eq!(format!("{}\n  {}\n", &text[..60], &text[60..]).parse(), Ok(ticket));
        for at in 0..text.len() {
            assert!(format!("{}{}", &text[..at], &text[at + 1..]).parse::<Ticket>().is_err());
        }
    }
}
