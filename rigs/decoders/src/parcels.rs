//! Parcels, as files from anyone, and as bundles that a member has signed.

use crate::fleet::{PAST, Running, profile};
use crate::{Target, parts};
use driftline_protocol::api::{MAX_PARCEL_BYTES, Reply, Request};
use driftline_protocol::fuzzing::{open_parcel, seal_parcel};
use driftline_protocol::identity::Secret;

/// Which way it goes and in which form, and then some parcels, or the bundles of some.
pub const PARCELS: Target = Target { name: "parcels", run: unpack, seeds: packs };

/// The writer and the reader: the first member, and the ship.
const WAYS: [[u8; 2]; 2] = [[0, 2], [2, 0]];

fn start(number: u8) -> Running {
    let mut running = if number == 0 { PAST.base[0].start() } else { PAST.ship.start() };
    running.step();
    running
}

fn pack(writer: &mut Running, reader: u8, max_bytes: usize) -> Vec<Vec<u8>> {
    match writer.ask(Request::Pack { site: profile(reader).site, max_bytes, enclosures: Default::default() }) {
        Reply::Packed(Ok(packed)) => packed.parcels,
        _ => Vec::new(),
    }
}

fn unpack(input: &[u8]) -> bool {
    let (&(way, is_bundle), input) = parts::choose(&[(0, false), (0, true), (1, false), (1, true)], input);
    let ([from, to], mut is_accepted) = (WAYS[way], true);
    let mut reader = start(to);
    for bytes in parts::split(input) {
        let parcel =
            if is_bundle { seal_parcel(&reader.peer, &Secret([from; 32]), bytes) } else { parts::sealed(bytes) };
        is_accepted &= matches!(reader.ask(Request::Unpack(parcel.into())), Reply::Unpacked(Ok(_)));
    }
    reader.edit();
    pack(&mut reader, from, 1000);
    reader.peer.check_invariants();
    is_accepted
}

fn packs() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (way, [from, to]) in WAYS.into_iter().enumerate() {
        for max_bytes in [700, MAX_PARCEL_BYTES] {
            let (parcels, reader) = (pack(&mut start(from), to, max_bytes), start(to));
            assert!(!parcels.is_empty());
            let without_checksums = parcels.iter().map(|parcel| parcel[..parcel.len() - 4].to_vec());
            seeds.push(parts::chosen(2 * way, &parts::join(without_checksums)));
            let bundles = parcels.iter().map(|parcel| open_parcel(&reader.peer, parcel));
            seeds.push(parts::chosen(2 * way + 1, &parts::join(bundles)));
        }
    }
    seeds
}
