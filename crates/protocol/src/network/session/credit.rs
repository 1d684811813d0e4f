//! What an untrusted key may be sent: only what it has earned by sending. So whatever it sets off ends when it leaves.

/// As QUIC allows an address that it has not validated.
const BYTES_PER_BYTE_RECEIVED: i64 = 3;
/// It cannot save up for more than two full packets.
const MOST_BYTES: i64 = 2400;
/// The bytes of messages are this much cheaper than headers, so that acknowledgements can pay for a ledger. A stranger is
/// sent no message of any length.
const MESSAGE_DISCOUNT: u64 = 32;

/// In bytes. A packet may overdraw it, so a new session can send one.
#[derive(Default)]
pub struct Credit(i64);

impl Credit {
    pub fn is_spent(&self) -> bool {
        self.0 < 0
    }

    pub fn earn(&mut self, packet_bytes: usize) {
        self.0 = MOST_BYTES.min(self.0 + BYTES_PER_BYTE_RECEIVED * packet_bytes as i64);
    }

    pub fn spend(&mut self, packet_bytes: usize) {
        self.0 -= packet_bytes as i64;
    }

    /// So much of the packet that is being sent is part of a message.
    pub fn discount(&mut self, message_bytes: u64) {
        self.0 += (message_bytes - message_bytes / MESSAGE_DISCOUNT) as i64;
    }
}
