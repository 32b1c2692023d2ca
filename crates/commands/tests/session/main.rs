//! Sessions, driven through their public interface against a database in memory.

mod audit;
mod backlogs;
mod batches;
mod blocking;
mod bounds;
mod channels;
mod fetching;
mod flushing_scripts;
mod guesses;
mod hidden_keys;
mod idle_writes;
mod levels;
mod listings;
mod long_watches;
mod loops;
mod memory;
mod merged;
mod outcomes;
mod pipelines;
mod resends;
mod scripts;
mod seeds;
mod shares;
mod stamps;
mod transcripts;
mod turns;
