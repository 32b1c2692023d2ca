//! The `skein` binary, as real processes on real ports and disks.
//!
//! Each test waits for what it needs, with timeout enough for a busy laptop. The few that need a calm machine are marked `#[ignore]`.

#![allow(clippy::unwrap_used, reason = "in a test's helper too, a panic is the right way to fail")]

mod access;
mod backup;
mod bench;
mod carriers;
mod channels;
#[cfg(target_os = "linux")]
mod cold_overload;
mod commands;
mod contention;
mod deployment;
mod disks;
mod failover;
mod feed;
mod folders;
mod forced;
mod foreign;
mod founding;
#[cfg(target_os = "linux")]
mod full_disks;
mod genuine;
mod growing;
mod harness;
mod healing;
mod health;
mod histories;
mod import;
#[cfg(target_os = "linux")]
mod late_writes;
mod learners;
mod like_redis;
mod limits;
mod locked;
mod majority;
mod moves;
mod operations;
mod origins;
mod outdated_folders;
#[cfg(target_os = "linux")]
mod packaging;
mod pipelines;
#[cfg(target_os = "linux")]
mod power_cuts;
mod quarantine;
#[cfg(target_os = "linux")]
mod queues;
mod redis;
mod repair;
mod replies;
mod rescues;
mod returning;
mod rollbacks;
mod rolling;
mod rust_client;
mod scripts;
#[cfg(target_os = "linux")]
mod seals;
mod sites;
mod slot_map;
#[cfg(target_os = "linux")]
mod stalls;
mod strangers;
#[cfg(target_os = "linux")]
mod streams;
mod surroundings;
#[cfg(target_os = "linux")]
mod time;
mod tools;
mod traces;
mod transactions;
mod twins;
mod types;
mod upgrades;
mod verdicts;
mod witnesses;
mod zones;
