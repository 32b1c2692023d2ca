//! Brings the spooled keys into the cluster.

mod batches;
mod cluster;
mod compare;
mod gate;
mod groups;
mod loader;
mod marker;
mod pace;
mod writes;

pub(crate) use cluster::Cluster;
pub(crate) use loader::Loader;
