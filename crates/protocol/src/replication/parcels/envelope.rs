//! A bundle as a file: compressed, signed by its sender, and encrypted for the peers of one site.
//!
//! ```text
//! parcel = "DRIFTPCL" Envelope crc32
//! sealed = ChaCha20-Poly1305(signature, zstd(Bundle))
//! ```
//!
//! The content key comes from a seed, which is encrypted for each reader under the key that it shares with the sender.
//! The seed is a keyed hash of all that the parcel says. So no key is ever used for two contents, even on a machine that
//! was reverted with its random generator. The readers all learn the seed, and the signature keeps them from forging.

use crate::api::{BadParcel, MAX_PARCEL_BYTES};
use crate::identity::{Key, PeerId, Secret, Signature};
use crate::ledger::{Ledger, Member};
use crate::store::encode;
use prost::Message;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use std::io::Read;

const MAGIC: &[u8] = b"DRIFTPCL";
/// What a parcel's bundle unpacks to, at most.
pub const MAX_PLAIN_BYTES: usize = 16 << 20;
/// The same for a long bundle, which only a peer of the roster can send.
pub const MAX_LONG_BYTES: usize = 1 << 30;
/// For the lengths and numbers that an empty parcel writes in fewer bytes.
const SLACK_BYTES: usize = 16;

#[derive(Message)]
struct Envelope {
    /// An encoded [`Label`], which the signature and the encryption cover as it is.
    #[prost(bytes = "vec", tag = "1")]
    label: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    sealed: Vec<u8>,
}

#[derive(Message)]
struct Label {
    #[prost(fixed64, tag = "1")]
    fleet: u64,
    #[prost(bytes = "vec", tag = "2")]
    sender: Vec<u8>,
    #[prost(uint32, tag = "3")]
    part: u32,
    #[prost(uint32, tag = "4")]
    parts: u32,
    #[prost(bytes = "vec", tag = "5")]
    nonce: Vec<u8>,
    #[prost(uint32, repeated, tag = "6")]
    readers: Vec<u32>,
    /// The encrypted seed for each of those, side by side.
    #[prost(bytes = "vec", tag = "7")]
    seeds: Vec<u8>,
}

const SEED_BYTES: usize = 16;
const SEALED_SEED_BYTES: usize = SEED_BYTES + 16;

fn cipher(purpose: &str, material: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &blake3::derive_key(purpose, material)).expect("32 bytes"))
}

fn seed_cipher(secret: &Secret, other: &Key) -> Option<LessSafeKey> {
    Some(cipher("driftline parcel seed", &secret.shared_with(other)?))
}

fn content_cipher(seed: &[u8]) -> (LessSafeKey, Nonce) {
    (cipher("driftline parcel content", seed), Nonce::assume_unique_for_key([0; NONCE_LEN]))
}

fn signed_words(label: &[u8], packed: &[u8]) -> Vec<u8> {
    encode(&("driftline parcel", label, blake3::hash(packed).as_bytes()))
}

pub fn compress(plain: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(plain, 9).expect("compressing in memory")
}

/// It allocates only as much as comes out.
fn decompress(packed: &[u8], most_bytes: usize) -> Result<Vec<u8>, BadParcel> {
    let mut plain = Vec::new();
    let decoder = zstd::stream::read::Decoder::with_buffer(packed).map_err(|_| BadParcel::Damaged)?;
    decoder.take(most_bytes as u64 + 1).read_to_end(&mut plain).map_err(|_| BadParcel::Damaged)?;
    (plain.len() <= most_bytes).then_some(plain).ok_or(BadParcel::Damaged)
}

/// For a bundle that has come in pieces, or has waited on this disk.
pub fn unpack_long(packed: &[u8]) -> Result<Vec<u8>, BadParcel> {
    decompress(packed, MAX_LONG_BYTES)
}

/// Makes parcels for some peers.
pub struct Sealer<'a> {
    fleet: u64,
    secret: &'a Secret,
    readers: Vec<(PeerId, LessSafeKey)>,
}

impl<'a> Sealer<'a> {
    pub fn new(fleet: u64, secret: &'a Secret, readers: &[&Member]) -> Sealer<'a> {
        let readers = readers.iter().filter_map(|it| Some((it.id, seed_cipher(secret, &it.profile.key)?)));
        Sealer { fleet, secret, readers: readers.collect() }
    }

    /// The most by which a parcel is longer than its compressed bundle.
    pub fn overhead(&self) -> usize {
        self.seal(&[], [1, 1]).len() + SLACK_BYTES
    }

    pub fn seal(&self, packed: &[u8], [part, parts]: [u32; 2]) -> Vec<u8> {
        let (sender, readers) = (self.secret.key().0.into(), self.readers.iter().map(|it| it.0.0.into()).collect());
        let mut label = Label { fleet: self.fleet, sender, part, parts, readers, ..Label::default() };
        let key = blake3::derive_key("driftline parcel seeds", &self.secret.0);
        let drawn = blake3::keyed_hash(&key, &signed_words(&label.encode_to_vec(), packed));
        let (seed, rest) = drawn.as_bytes().split_at(SEED_BYTES);
        label.nonce = rest[..NONCE_LEN].into();
        for (_, cipher) in &self.readers {
            let (nonce, mut sealed) =
                (Nonce::try_assume_unique_for_key(&label.nonce).expect("its length"), seed.to_vec());
            cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed).expect("it is short");
            label.seeds.extend(sealed);
        }
        let (label, (cipher, nonce)) = (label.encode_to_vec(), content_cipher(seed));
        let mut sealed = [&encode(&self.secret.sign(&signed_words(&label, packed))), packed].concat();
        cipher.seal_in_place_append_tag(nonce, Aad::from(&label), &mut sealed).expect("it is under 256 GB");
        let mut parcel = [MAGIC, &Envelope { label, sealed }.encode_to_vec()].concat();
        parcel.extend(crc32fast::hash(&parcel).to_le_bytes());
        parcel
    }
}

/// A parcel that the holder of that key has written for this peer.
pub struct Opened {
    pub sender: Key,
    pub part: [u32; 2],
    /// Its bundle.
    pub plain: Vec<u8>,
    /// The same, still compressed.
    pub packed: Vec<u8>,
}

/// What stands between a parcel's first word and its checksum, if it is whole.
pub fn check(parcel: &[u8]) -> Result<&[u8], BadParcel> {
    use BadParcel::Damaged;
    if !parcel.starts_with(MAGIC) {
        return Err(if MAGIC.starts_with(parcel) { Damaged } else { BadParcel::NotAParcel });
    }
    let (bytes, &sum) = parcel.split_last_chunk().filter(|_| parcel.len() <= MAX_PARCEL_BYTES).ok_or(Damaged)?;
    bytes.strip_prefix(MAGIC).filter(|_| crc32fast::hash(bytes).to_le_bytes() == sum).ok_or(Damaged)
}

pub fn open(parcel: &[u8], ledger: &Ledger, me: &Member, secret: &Secret) -> Result<Opened, BadParcel> {
    use BadParcel::Damaged;
    let Envelope { label: signed_label, mut sealed } = Envelope::decode(check(parcel)?).map_err(|_| Damaged)?;
    let label = Label::decode(&signed_label[..]).map_err(|_| Damaged)?;
    if label.fleet != ledger.fleet() {
        return Err(BadParcel::OtherFleet);
    }
    let sender = Key(label.sender[..].try_into().map_err(|_| Damaged)?);
    let Some(place) = label.readers.iter().position(|&it| it == u32::from(me.id.0)) else {
        let reader = label.readers.iter().find_map(|&it| ledger.roster().get(PeerId(it.try_into().ok()?)));
        return Err(match reader.map(|it| it.profile.site.clone()) {
            Some(site) if site == me.profile.site => BadParcel::NotForThisPeer,
            site => BadParcel::NotForThisSite(site),
        });
    };
    let mut seed = label.seeds.chunks(SEALED_SEED_BYTES).nth(place).ok_or(Damaged)?.to_vec();
    let nonce = Nonce::try_assume_unique_for_key(&label.nonce).map_err(|_| Damaged)?;
    let seed = seed_cipher(secret, &sender).ok_or(Damaged)?.open_in_place(nonce, Aad::empty(), &mut seed);
    let (cipher, nonce) = content_cipher(seed.map_err(|_| Damaged)?);
    let content = cipher.open_in_place(nonce, Aad::from(&signed_label), &mut sealed).map_err(|_| Damaged)?;
    let (signature, packed) = postcard::take_from_bytes::<Signature>(content).map_err(|_| Damaged)?;
    if !sender.has_signed(&signed_words(&signed_label, packed), &signature) {
        return Err(Damaged);
    }
    let plain = decompress(packed, MAX_PLAIN_BYTES)?;
    Ok(Opened { sender, part: [label.part, label.parts], plain, packed: packed.into() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::{found, secret};

    fn parcel(ledger: &Ledger, plain: &[u8]) -> Vec<u8> {
        let readers = [1, 2].map(|peer| ledger.roster().get(PeerId(peer)).unwrap());
        Sealer::new(ledger.fleet(), &secret(0), &readers).seal(&compress(plain), [1, 1])
    }

    fn read(ledger: &Ledger, peer: u16, parcel: &[u8]) -> Result<Vec<u8>, BadParcel> {
        open(parcel, ledger, ledger.roster().get(PeerId(peer)).unwrap(), &secret(peer)).map(|it| it.plain)
    }

    fn with_its_checksum(mut parcel: Vec<u8>) -> Vec<u8> {
        parcel.truncate(parcel.len() - 4);
        parcel.extend(crc32fast::hash(&parcel).to_le_bytes());
        parcel
    }

    #[test]
    fn only_its_readers_open_a_parcel_and_only_as_it_was_written() {
        let ledger = found(4);
        let parcel = parcel(&ledger, b"thin ice");
        assert!(!parcel.windows(3).any(|it| it == b"ice"));
        assert_eq!([1, 2].map(|peer| read(&ledger, peer, &parcel).unwrap()), [b"thin ice"; 2]);
        assert!(matches!(read(&ledger, 3, &parcel), Err(BadParcel::NotForThisSite(_) | BadParcel::NotForThisPeer)));
        assert!(open(&parcel, &ledger, ledger.roster().get(PeerId(1)).unwrap(), &secret(3)).is_err());
        for at in 0..parcel.len() {
            assert_eq!(read(&ledger, 1, &parcel[..at]), Err(BadParcel::Damaged), "cut at {at}");
            let mut changed = parcel.clone();
            changed[at] ^= 1;
            assert!(read(&ledger, 1, &changed).is_err(), "byte {at}");
            let forged = with_its_checksum(changed);
            assert!(forged == parcel || read(&ledger, 1, &forged).is_err(), "byte {at}, with a new checksum");
        }
    }

    #[test]
    fn one_reader_cannot_write_to_another_in_the_senders_name() {
        let (ledger, packed) = (found(3), compress(b"safe ice"));
        let parcel = parcel(&ledger, b"thin ice");
        let Envelope { label: bytes, .. } = Envelope::decode(&parcel[MAGIC.len()..parcel.len() - 4]).unwrap();
        let mut label = Label::decode(&bytes[..]).unwrap();
        let (nonce, seeds) = (Nonce::try_assume_unique_for_key(&label.nonce).unwrap(), &mut label.seeds);
        let own = seed_cipher(&secret(1), &secret(0).key()).unwrap();
        let seed = own.open_in_place(nonce, Aad::empty(), &mut seeds[..SEALED_SEED_BYTES]).unwrap();
        let signed_by = |peer| {
            let mut sealed = [encode(&secret(peer).sign(&signed_words(&bytes, &packed))), packed.clone()].concat();
            let (cipher, nonce) = content_cipher(seed);
            cipher.seal_in_place_append_tag(nonce, Aad::from(&bytes), &mut sealed).unwrap();
            let envelope = Envelope { label: bytes.clone(), sealed }.encode_to_vec();
            read(&ledger, 2, &with_its_checksum([MAGIC, &envelope, &[0; 4]].concat()))
        };
        assert_eq!([0, 1].map(signed_by), [Ok(b"safe ice".into()), Err(BadParcel::Damaged)]);
    }

    #[test]
    fn a_parcel_that_unpacks_to_too_much_is_damaged() {
        let ledger = found(3);
        let opens = |len| read(&ledger, 1, &parcel(&ledger, &vec![0; len])).map(|it| it.len());
        assert_eq!([MAX_PLAIN_BYTES, MAX_PLAIN_BYTES + 1].map(opens), [Ok(MAX_PLAIN_BYTES), Err(BadParcel::Damaged)]);
    }
}
