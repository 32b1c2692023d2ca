//! The identity of one load generator among several.

use std::str::FromStr;

use serde::Serialize;

/// One of the processes that share a run, written `index/count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, serde::Deserialize)]
pub struct Worker {
    pub(crate) index: usize,
    pub(crate) count: usize,
}

impl Worker {
    pub(crate) const ALONE: Self = Self { index: 0, count: 1 };
}

impl FromStr for Worker {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let worker = text.split_once('/').and_then(parse).filter(|worker| worker.index < worker.count);
        worker.ok_or("give this worker's number, from 0, and the number of workers, such as 2/8")
    }
}
