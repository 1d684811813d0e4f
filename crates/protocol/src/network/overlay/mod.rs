//! The overlay: peers form a tree, so that each edit crosses a site's link once.
//!
//! Each peer chooses at most one parent, and nothing else is decided. The [`Topology`] says where the roster and the
//! root's [`Survey`] would have it attach, the [`Branch`] where it is now, the [`Discovery`] whom to ask, and [`Offers`] which answer to take.
//!
//! A peer only ever moves to a better [`Tree`](super::offer::Tree), or to a better place in its own. Every member of a tree that lacks a
//! majority keeps asking absent members. So two trees that can reach each other at any point become one.

mod arrears;
mod branch;
mod discovery;
mod offers;
mod place;
mod plan;
mod survey;
mod surveyor;
mod topology;

pub use arrears::Sample;
pub use branch::{Advice, Branch, Listener, News, NewsHeard, NewsSent};
pub use discovery::Discovery;
pub use offers::Offers;
pub use place::{Parent, Place};
pub use survey::Survey;
pub use surveyor::Surveyor;
pub use topology::Topology;
