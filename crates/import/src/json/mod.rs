//! Keys as lines of JSON, one for each key.
//!
//! ```json
//! {"key":"wallet","type":"string","value":"380","expires_at_ms":4102444800000}
//! {"key":"queue","type":"list","value":["first","second"]}
//! {"key":"tags","type":"set","value":["red","round"]}
//! {"key":"ranks","type":"zset","value":[["ann",1.5],["bob","inf"]]}
//! {"key":"user","type":"hash","value":[["name","ann"],["photo",{"base64":"/9j/"}]]}
//! {"key":"log","type":"stream","value":{"entries":[["1-0",["a","b"]]],"last_id":"2-0","max_deleted_id":"2-0","entries_added":2}}
//! ```
//!
//! - Any key, string, element or field name is a JSON string if it is UTF-8, and otherwise `{"base64": "…"}`.
//! - A stream with consumer groups also has `"groups":[{"name":"mail","last_id":"1-0","entries_read":1,"consumers":[…]}]`. A consumer is
//!   `{"name":"w1","seen_at_ms":1800000000000,"pending":[["1-0",1800000000000,1]]}`, with the time and the number of each delivery.
//! - `"db":3` names a key's database, and is left out for database 0.
//! - A hash's field with a lifetime has its Unix time in milliseconds for a third item.
//! - A score is a number, `"inf"` or `"-inf"`.
//! - `expires_at_ms` is a Unix time, and is left out if the key has no lifetime.
//! - An [`Export`] of several keys has `"export":"first"` in one line, and `"export":"last"` in another. Either alone is an error.
//!   One of no keys is a space.
//!
//! [`read`] also takes what people tend to write: an object for a hash or a sorted set, an integer for a string, a number in
//! quotes, a stream without its counters, any white space and order of fields, and one array around all keys.

mod groups;
mod reader;
#[cfg(test)]
mod tests;
mod words;
mod writer;

pub use reader::read;
pub(crate) use words::type_named;
pub use writer::{Export, write_key};
