//! Files and payloads from real servers, whole and damaged.

#![allow(clippy::unwrap_used, reason = "in a test's helper too, a panic is the right way to fail")]

mod fixtures;
mod mutate;
mod payloads;
