//! The command layer: Redis's protocol and commands, without any I/O.
//!
//! The node keeps one [`Session`] for each connection. Bytes go in and [`Request`]s come out; the node runs
//! them and hands back their answers; bytes come out again. On the way a command passes through:
//!
//! 1. `resp`, which finds it in the stream;
//! 2. `table`, which knows its name, arity, keys and rights, `login`, which knows who is asking, and `restriction`, which keeps that user to its keys;
//! 3. `interpreter`, which tracks `MULTI` blocks and `ASYNC`;
//! 4. its `family`, which answers it locally or turns it into a `plan`: steps, and the shape of a reply;
//! 5. `session`, which decides when it may run, and has `reply` format its answer.
//!
//! A request with `EVAL` in it then goes through [`script`], which runs it until it is a transaction that commits.
//!
//! A new data command is one row in `table` and one function in `family`. Everything else (transactions,
//! tokens, pipelining, limits, `COMMAND`) follows from those two.

mod added_entries;
mod audit;
mod block;
mod error;
mod family;
mod filter;
mod fingerprint;
mod group_reply;
mod heat;
mod hot_keys;
mod interpreter;
mod key_scan;
mod layout;
pub mod limits;
mod login;
mod node;
mod one_clock;
mod own_pages;
mod plan;
mod procedure;
mod random_key;
mod reply;
mod resp;
mod restriction;
mod saved_answer;
pub mod script;
mod script_cache;
mod selection;
mod session;
mod shares;
mod slow_log;
mod stream_reply;
mod subscribers;
mod survey;
mod table;
mod user_load;
mod waiting_scripts;

pub use audit::Caller;
pub use node::{Audited, Deed, Member, NodeInfo};
pub use session::{Patience, Request, RequestId, Session, SlowScript, tell_of_lead};
pub use slow_log::{SLOW_US, SlowLog, SlowRequest};
pub use subscribers::{Search, Subscribers};
pub use survey::{ClientAction, ClientFilter, ClientRow, Figures, KeyCount, SessionRow, Survey};
pub use table::command_name;
pub use user_load::{USER_COUNTS, UserLoads};

/// A command's arguments, borrowed from the input. The name is not among them.
type Args<'a> = &'a [&'a [u8]];
