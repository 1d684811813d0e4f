//! Parcels between the sites of a fleet.

use super::Fleet;
use driftline_protocol::api::{BadParcel, MAX_PARCEL_BYTES, Packed, Reply, Request, Unpacked};

impl Fleet {
    /// For the site of the peer `to`. None unless `from` is awake, and lives to answer.
    pub fn pack(&mut self, from: usize, to: usize, max_bytes: usize) -> Option<Result<Packed, BadParcel>> {
        let site = self.setup.profiles[to].site.clone();
        let [Ok(Reply::Packed(packed))] =
            self.call(from, [&Request::Pack { site, max_bytes, enclosures: Default::default() }])?
        else {
            panic!("a pack is answered with parcels")
        };
        let sizes = packed.as_ref().map(|it| (it.number, Vec::from_iter(it.parcels.iter().map(Vec::len))));
        self.say(format_args!("{from} packs for {to}: {sizes:?}"));
        if packed.iter().flat_map(|it| &it.parcels).any(|parcel| parcel.len() > max_bytes) {
            self.fail(from, format!("has written a parcel of over {max_bytes} bytes"));
        }
        Some(packed)
    }

    /// None unless the peer is awake, and lives to answer.
    pub fn unpack(&mut self, peer: usize, parcel: &[u8]) -> Option<Result<Unpacked, BadParcel>> {
        self.say(format_args!("{peer} unpacks {} bytes", parcel.len()));
        let [Ok(Reply::Unpacked(unpacked))] = self.call(peer, [&Request::Unpack(parcel.into())])? else {
            panic!("a parcel is answered with what it has brought")
        };
        self.say(format_args!("{peer} has unpacked {unpacked:?}"));
        Some(unpacked.map(|it| *it))
    }

    /// One pack that arrives whole. Returns its bytes.
    ///
    /// # Panics
    /// If either end refuses.
    pub fn post(&mut self, from: usize, to: usize) -> usize {
        let packed = self.pack(from, to, MAX_PARCEL_BYTES).expect("it is awake").expect("it can pack");
        for parcel in &packed.parcels {
            self.unpack(to, parcel).expect("it is awake").expect("it can unpack");
        }
        packed.parcels.iter().map(Vec::len).sum()
    }
}
