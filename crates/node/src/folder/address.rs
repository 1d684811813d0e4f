//! Guessing the address by which other machines know this one, when the settings do not say.

use std::net::{IpAddr, SocketAddr};

/// An address of one of this machine's interfaces.
#[derive(Clone, Copy)]
struct Candidate {
    ip: IpAddr,
    /// It is there before the real network is, and seldom reaches another machine: a container's bridge, a link-local
    /// address, or an interface that is down.
    is_doubtful: bool,
    is_point_to_point: bool,
}

/// Whether an address means something only inside one network: private, behind a carrier's NAT, or link-local.
pub fn is_local(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => ip.is_private() || ip.is_link_local() || matches!(ip.octets(), [100, 64..128, ..]),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_unicast_link_local(),
    }
}

/// Whether other sites may be expected to reach an address that was only guessed. One of IPv6 is most often behind a
/// firewall, even if it is global: a satellite terminal gives one to every laptop.
pub fn looks_public(address: &str) -> bool {
    address.parse().is_ok_and(|address: SocketAddr| address.is_ipv4() && !is_local(address.ip()))
}

/// What to advertise for a socket that is `bound` to every interface, if `current` is what the fleet has been told.
/// Never a loopback address. None leaves the current one standing, as while the network is down.
pub fn guess_address(bound: SocketAddr, current: Option<&str>) -> Option<String> {
    choose(candidates().map(|(_, it)| it), bound, current)
}

/// Those at which a tablet beside this machine may find a socket that is `bound` to every interface, the likeliest first.
pub fn addresses_at_the_site(bound: SocketAddr) -> Vec<IpAddr> {
    rank_for_the_site(candidates().collect(), bound)
}

/// Each with the name of its interface.
fn candidates() -> impl Iterator<Item = (String, Candidate)> {
    let is_bridge = |name: &str| ["docker", "br-", "virbr", "bridge"].iter().any(|prefix| name.starts_with(prefix));
    if_addrs::get_if_addrs().unwrap_or_default().into_iter().map(move |it| {
        let is_doubtful = is_bridge(&it.name) || !it.is_oper_up() || it.is_link_local();
        (it.name.to_lowercase(), Candidate { ip: it.ip(), is_doubtful, is_point_to_point: it.is_p2p() })
    })
}

fn rank_for_the_site(mut all: Vec<(String, Candidate)>, bound: SocketAddr) -> Vec<IpAddr> {
    let is_tunnel = |name: &str| {
        ["wg", "tun", "utun", "tap", "zt", "ppp", "ipsec"].iter().any(|prefix| name.starts_with(prefix))
            || ["vpn", "wireguard", "tailscale", "zerotier"].iter().any(|word| name.contains(word))
    };
    all.retain(|(_, it)| !it.ip.is_loopback() && (it.ip.is_ipv4() || bound.is_ipv6() && !it.is_doubtful));
    all.sort_by_key(|(name, it)| {
        (it.is_doubtful, it.is_point_to_point || is_tunnel(name), it.ip.is_ipv6(), !is_local(it.ip))
    });
    all.into_iter().map(|(_, it)| it.ip).collect()
}

fn choose(candidates: impl Iterator<Item = Candidate>, bound: SocketAddr, current: Option<&str>) -> Option<String> {
    let current_ip = current.and_then(|current| current.parse::<SocketAddr>().ok()).map(|address| address.ip());
    let is_usable = |it: &Candidate| match it.ip {
        _ if it.ip.is_loopback() => false,
        IpAddr::V6(_) => bound.is_ipv6() && !it.is_doubtful,
        IpAddr::V4(_) => !it.is_doubtful || current.is_none() || Some(it.ip) == current_ip,
    };
    // Each change is an entry in the ledger, so the current address stays for as long as it is as good as any.
    let best =
        candidates.filter(is_usable).min_by_key(|it| (it.is_doubtful, it.ip.is_ipv6(), Some(it.ip) != current_ip));
    best.map(|best| SocketAddr::new(best.ip, bound.port()).to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn guess(sound: &[&str], doubtful: &[&str], current: Option<&str>) -> Option<String> {
        let candidate =
            |is_doubtful| move |ip: &&str| Candidate { ip: ip.parse().unwrap(), is_doubtful, is_point_to_point: false };
        let candidates = doubtful.iter().map(candidate(true)).chain(sound.iter().map(candidate(false)));
        choose(candidates, "0.0.0.0:7701".parse().unwrap(), current)
    }

    #[test]
    fn what_is_there_before_the_network_replaces_no_address() {
        assert_eq!(guess(&["127.0.0.1", "::1"], &[], None), None);
        assert_eq!(guess(&["127.0.0.1"], &["172.17.0.1", "169.254.3.4"], Some("10.0.0.1:7701")), None);
        assert_eq!(guess(&["127.0.0.1"], &["169.254.3.4"], None).unwrap(), "169.254.3.4:7701");
    }

    #[test]
    fn tablets_are_sent_to_the_sites_network_before_any_tunnel() {
        let all = [("lo", "127.0.0.1"), ("wg0", "10.8.0.2"), ("office", "10.9.0.2"), ("enx0", "192.168.1.20")];
        let all = all.map(|(name, ip)| {
            (
                name.into(),
                Candidate { ip: ip.parse().unwrap(), is_doubtful: false, is_point_to_point: name == "office" },
            )
        });
        let ranked = rank_for_the_site(all.into(), "0.0.0.0:7743".parse().unwrap());
        assert_eq!(Vec::from_iter(ranked.iter().map(IpAddr::to_string)), ["192.168.1.20", "10.8.0.2", "10.9.0.2"]);
    }

    #[test]
    fn an_address_is_kept_until_it_goes_or_a_better_one_comes() {
        assert_eq!(guess(&["10.8.0.2", "10.0.0.1"], &[], Some("10.0.0.1:7701")).unwrap(), "10.0.0.1:7701");
        assert_eq!(guess(&["10.8.0.2"], &[], Some("10.0.0.1:7701")).unwrap(), "10.8.0.2:7701");
        assert_eq!(guess(&["10.0.0.1"], &["169.254.3.4"], Some("169.254.3.4:7701")).unwrap(), "10.0.0.1:7701");
    }
}
