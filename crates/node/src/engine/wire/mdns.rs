//! Finding peers on the local network by multicast DNS (RFC 6762 and 6763), wherever DHCP has put them.
//!
//! A peer announces its addresses, its port and the first bytes of its public key, which it shows to any caller. It names
//! neither itself, nor its site, nor its fleet. What it hears are only places to try: the handshake says who is there.

use crate::folder::is_local;
use crate::hex;
use crate::transport::{KeyPrefix, key_prefix};
use data_encoding::HEXLOWER;
use driftline_protocol::identity::Key;
use mdns_sd::{IfKind, IfPredicate, Receiver, ResolvedService, ScopedIp, ServiceDaemon, ServiceEvent, ServiceInfo};
use std::net::{IpAddr, SocketAddr, SocketAddrV6};

const SERVICE: &str = "_driftline._udp.local.";

/// It runs on a thread of its own, until dropped.
pub struct Mdns {
    daemon: ServiceDaemon,
    events: Receiver<ServiceEvent>,
}

impl Mdns {
    /// Announces a peer whose socket is `bound` there, on private networks only.
    pub fn start(key: &Key, bound: SocketAddr) -> mdns_sd::Result<Mdns> {
        let daemon = ServiceDaemon::new()?;
        let serves =
            move |ip: IpAddr| bound.ip() == ip || (bound.ip().is_unspecified() && (bound.is_ipv6() || ip.is_ipv4()));
        let is_unfit = move |ip| !is_local(ip) || !serves(ip);
        daemon.disable_interface(IfKind::Predicate(IfPredicate::new(move |interface| is_unfit(interface.ip()))))?;
        let name = hex(&key_prefix(key));
        let service = ServiceInfo::new(SERVICE, &name, &format!("driftline-{name}.local."), (), bound.port(), None)?;
        daemon.register(service.enable_addr_auto())?;
        Ok(Mdns { events: daemon.browse(SERVICE)?, daemon })
    }

    pub fn next_sighting(&mut self) -> Option<(KeyPrefix, Vec<SocketAddr>)> {
        self.events.try_iter().find_map(|event| match event {
            ServiceEvent::ServiceResolved(service) => sighting(&service),
            _ => None,
        })
    }
}

/// Only local addresses, so that nobody here can have this peer send to a host on the Internet.
fn sighting(service: &ResolvedService) -> Option<(KeyPrefix, Vec<SocketAddr>)> {
    let name = service.get_fullname().as_bytes().get(..2 * size_of::<KeyPrefix>())?;
    let address = |ip: &ScopedIp| match ip {
        ScopedIp::V6(ip) if ip.addr().is_unicast_link_local() => {
            SocketAddrV6::new(*ip.addr(), service.get_port(), 0, ip.scope_id().index).into()
        }
        ip => SocketAddr::new(ip.to_ip_addr(), service.get_port()),
    };
    let mut addresses: Vec<_> = service.get_addresses().iter().map(address).filter(|it| is_local(it.ip())).collect();
    addresses.sort_unstable();
    Some((HEXLOWER.decode(name).ok()?.try_into().ok()?, addresses))
}

impl Drop for Mdns {
    fn drop(&mut self) {
        let _ = self.daemon.shutdown();
    }
}
