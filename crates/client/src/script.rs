//! Lua scripts, sent by digest, and in full to a node that does not have them.

use std::sync::Arc;

use crate::encode::put_word;

/// A Lua script. Make it once, and [`call`](Self::call) it many times.
///
/// A call is sent as `EVALSHA`. If the node answers `NOSCRIPT`, as one may after a restart or a failover, the request
/// is sent again with `EVAL`, under the same token.
///
/// ```no_run
/// # use skein_client::{Client, Script};
/// # async fn pay(client: Client) -> Result<(), skein_client::Error> {
/// let pay = Script::new("return redis.call('DECRBY', ARGV[1], redis.call('GET', KEYS[1]))");
/// let left = client.write(pay.call(1).key("fare:{night-mail}").key("wallet:{ada}")).await?;
/// # Ok(()) }
/// ```
#[derive(Clone, Debug)]
pub struct Script(Arc<Heads>);

/// The first two words of a call, encoded in each form.
#[derive(Debug)]
struct Heads {
    digest: Vec<u8>,
    source: Vec<u8>,
}

/// How the scripts in a request are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ScriptEncoding {
    Digest,
    Source,
}

impl Script {
    /// A script that may write.
    pub fn new(source: &str) -> Self {
        Self::sent_as("EVALSHA", "EVAL", source)
    }

    /// A script that the server keeps from writing, so that it is safe for [`Client::read`](crate::Client::read).
    pub fn read_only(source: &str) -> Self {
        Self::sent_as("EVALSHA_RO", "EVAL_RO", source)
    }

    fn sent_as(by_digest: &str, by_source: &str, source: &str) -> Self {
        let head = |words: [&str; 2]| {
            let mut head = Vec::new();
            words.iter().for_each(|word| put_word(&mut head, word.as_bytes()));
            head
        };
        let digest = sha1_smol::Sha1::from(source).digest().to_string();
        Self(Arc::new(Heads { digest: head([by_digest, &digest]), source: head([by_source, source]) }))
    }

    pub(crate) fn head(&self, encoding: ScriptEncoding) -> &[u8] {
        match encoding {
            ScriptEncoding::Digest => &self.0.digest,
            ScriptEncoding::Source => &self.0.source,
        }
    }
}
