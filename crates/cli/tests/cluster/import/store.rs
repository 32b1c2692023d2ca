//! A cluster of one node, with a client that takes any bytes.

use skein_client::{Client, Command, Error, Reply, Transaction};
use skein_cluster::Spec;
use tokio::runtime::{Builder, Runtime};

use crate::harness::{Cluster, TIMEOUT, eventually};

pub struct Store {
    client: Client,
    runtime: Runtime,
    pub cluster: Cluster,
}

impl Store {
    pub fn start() -> Self {
        let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 1);
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let client = runtime.block_on(Client::connect([cluster.node("s0a").client.to_string()])).unwrap();
        Self { client, runtime, cluster }
    }

    fn insist<T>(&self, request: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        let attempt = async || tokio::time::timeout(TIMEOUT, request()).await.expect("the node answers");
        let mut result = None;
        eventually("an answer", || {
            !matches!(result.insert(self.runtime.block_on(attempt())), Err(Error::Refused(_)))
        });
        result.unwrap()
    }

    /// Sends a [`command`].
    pub fn try_run(&self, words: &str, args: &[&[u8]]) -> Result<Reply, Error> {
        self.insist(async || self.client.write(command(words, args)).await)
    }

    #[track_caller]
    pub fn run(&self, words: &str, args: &[&[u8]]) -> Reply {
        self.try_run(words, args).unwrap()
    }

    pub fn run_all(&self, at_once: usize, commands: impl Iterator<Item = Command>) {
        for some in Vec::from_iter(commands).chunks(at_once) {
            let all = some.iter().cloned().fold(Transaction::new(), Transaction::command);
            _ = self.insist(async || self.client.commit(&all).await).unwrap();
        }
    }
}

/// Each `?` of `words` stands for the next of `args`. The others follow at the end.
pub fn command(words: &str, args: &[&[u8]]) -> Command {
    let (mut words, mut args) = (words.split(' '), args.iter().copied());
    let name = Command::new(words.next().unwrap());
    let start = words.fold(name, |command, word| {
        command.arg(if word == "?" { args.next().unwrap() } else { word.as_bytes() })
    });
    args.fold(start, Command::arg)
}
