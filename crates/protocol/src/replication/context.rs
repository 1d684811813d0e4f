//! What a link is lent for one call.

use super::access::DocAccess;
use super::quota::Quota;
use crate::network::Network;
use crate::time::Time;

/// The documents, the network and the time.
pub struct LinkContext<'a> {
    pub now: Time,
    pub docs: DocAccess<'a>,
    pub network: &'a mut Network,
    pub(super) quota: Quota,
}

impl<'a> LinkContext<'a> {
    /// For one call.
    pub fn new(docs: DocAccess<'a>, network: &'a mut Network) -> LinkContext<'a> {
        LinkContext { now: docs.now(), docs, network, quota: Quota::UNLIMITED }
    }
}
