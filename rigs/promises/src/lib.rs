//! What other checks from outside share with this one.

pub mod api;
