//! A link made of files. `docs/parcels.md` is the manual, and `journal/parcels.md` has the reasons.
//!
//! **Parcels may be lost, repeated, reordered, cut short or crossed with a live link, and every edit still takes effect once.**
//!
//! That holds because a reader believes nothing about itself that a writer has assumed. The writer leaves out what the site
//! last said that it holds, and says what each document's news rests on. The reader checks that against its own disk, and then
//! takes the news by the same calls as a link does. All that either end remembers (`book`, `bulletin`) only saves bytes.
//!
//! | File | Its job |
//! |---|---|
//! | `envelope` | Compressing, signing and encrypting one parcel |
//! | `cuts`, `holdings`, `letter` | The [messages](crate::base_protocol) as checkpoints, ids and changes |
//! | `book`, `long` | What a laptop remembers of one site |
//! | `bulletin`, `edition` | The part of that which the laptops of a site share |
//! | `roll_call` | A voter's question after its start, and the answers |
//! | `compose`, `split` | What a site lacks, and how that is shared out among parcels |
//! | `take` | Taking the documents of a parcel, with the rule `missed-claims` |

mod book;
mod bulletin;
mod compose;
mod cuts;
mod edition;
mod envelope;
mod holdings;
mod letter;
mod long;
mod roll_call;
mod split;
mod take;

pub use book::Book;
pub use bulletin::Bulletin;
pub use compose::{Greeting, awaited, pack};
pub use edition::Edition;
pub use envelope::{Sealer, check, compress, open, unpack_long};
pub use holdings::Receipted;
pub use letter::{Letter, Section};
pub use roll_call::RollCall;
pub use take::{begin_copy, checkpoint_held, take_changes};
