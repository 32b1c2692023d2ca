//! Whatever a cluster may hold comes back from a backup, and from an export.

use fastrand::Rng;
use skein_cluster::resp::Reply;
use skein_data::limits::{
    ELEMENT_OVERHEAD_BYTES, MAX_KEY_BYTES, MAX_OUTPUT_BYTES, MAX_STEPS, MAX_STREAM_ENTRY_BYTES,
    MAX_VALUE_BYTES,
};

use super::{Place, exported};
use crate::harness::{Cluster, dated, skein, succeeds};

/// Writes data at the limits, and notes how to read it.
struct Writer<'a> {
    cluster: &'a Cluster,
    rng: Rng,
    /// Reads, and blocks whose answers are saved.
    probes: Vec<Vec<String>>,
}

impl Writer<'_> {
    fn word(&mut self, bytes: usize) -> String {
        String::from_iter((0..bytes).map(|_| self.rng.alphanumeric()))
    }

    fn send(&self, commands: &[String]) {
        let reply = self.cluster.ask("s0a", commands);
        assert!(!matches!(reply, Reply::Error(_)), "{:.20} got {reply:?}", commands[commands.len() / 2]);
    }

    /// `$k` stands for one of the longest keys, `$n` for such a name, and each `$v` for another of the longest values.
    fn key(&mut self, writes: &[&str], read: &str) -> String {
        let (key, name) = (self.word(MAX_KEY_BYTES), self.word(MAX_KEY_BYTES));
        for write in writes {
            let words = write.split(' ').map(|word| match word {
                "$k" => key.clone(),
                "$n" => name.clone(),
                "$v" => self.word(MAX_VALUE_BYTES),
                _ => word.to_owned(),
            });
            let command = Vec::from_iter(words).join(" ");
            self.send(&[command]);
        }
        self.probes.push(vec![read.replace("$k", &key)]);
        key
    }

    fn once(&mut self, commands: impl IntoIterator<Item = String>) {
        let mut block = vec!["MULTI".to_owned(), dated(format!("ONCE {}", self.word(MAX_KEY_BYTES)))];
        block.extend(commands.into_iter().chain(["EXEC".to_owned()]));
        self.send(&block);
        self.probes.push(block);
    }

    fn write_everything(&mut self) {
        // These leave the fills at random sizes before the large rows come.
        for _ in 0..100 {
            let bytes = self.rng.usize(1..8_000);
            let write = format!("SET $k {}", self.word(bytes));
            self.key(&[&write], "GET $k");
        }
        self.key(&["HSET $k $v $v a b"], "HGETALL $k");
        self.key(&["SADD $k $v a"], "SMEMBERS $k");
        self.key(&["ZADD $k inf $v -inf a 5e-324 b"], "ZRANGE $k 0 -1 WITHSCORES");
        self.key(&["RPUSH $k a $v b"], "LRANGE $k 0 -1");
        self.key(&[&format!("SET $k {}", i64::MAX), &format!("INCRBY $k {}", i64::MIN)], "GET $k");
        let rest = self.word(
            MAX_STREAM_ENTRY_BYTES
                - MAX_VALUE_BYTES
                - 2 * ELEMENT_OVERHEAD_BYTES
                - size_of::<skein_data::StreamId>(),
        );
        let entry = format!("XADD $k {0}-{0} $v {rest}", u64::MAX);
        let stream = self
            .key(&[&entry, "XGROUP CREATE $k $n 0", "XREADGROUP GROUP $n $n STREAMS $k >"], "XRANGE $k - +");
        self.probes.push(vec![format!("XINFO GROUPS {stream}")]);
        // A block that ran again would show another count.
        let string = self.key(&["SET $k $v"], "GET $k");
        let reads = vec![format!("GET {string}"); MAX_OUTPUT_BYTES / MAX_VALUE_BYTES];
        self.once(reads.into_iter().chain(["ADD runs 1".to_owned()]));
        self.once(vec!["INCR runs".to_owned(); MAX_STEPS - 1]);
        self.probes.extend([vec!["GET runs".to_owned()], vec!["DBSIZE".to_owned()]]);
    }
}

/// `SKEIN_SEED` chooses other data, and other numbers of shards.
#[test]
fn data_at_every_limit_comes_back_from_a_base_and_from_changes() {
    let mut rng = Rng::with_seed(std::env::var("SKEIN_SEED").map_or(0, |seed| seed.parse().unwrap()));
    let (cluster, shards, place) = (Cluster::start(rng.u16(1..=2)), rng.u16(1..=3), Place::folder());
    let mut writer = Writer { cluster: &cluster, rng, probes: Vec::new() };
    for _ in 0..2 {
        writer.write_everything();
        assert!(!succeeds(&mut place.backup(&cluster, "")).contains("cannot be incremental"));
    }
    succeeds(&mut place.command("verify-backup --from"));
    let restored = place.restore(shards, "");
    let (imported, file) = (Cluster::start(1), cluster.scratch.path().join("keys.json"));
    std::fs::write(&file, exported(&cluster, "")).unwrap();
    succeeds(skein(imported.local.dir(), "import").arg(file));
    for probe in &writer.probes {
        let (reply, command) = (cluster.ask("s0a", probe), &probe[probe.len() / 2]);
        assert!(!matches!(reply, Reply::Error(_)), "{command:.20} got {reply:?}");
        assert!(restored.ask("s0a", probe) == reply, "{command:.20} differs after the restore");
        // An export has no tokens.
        assert!(
            probe.len() > 1 || imported.ask("s0a", probe) == reply,
            "{command:.20} differs after the import"
        );
    }
}
