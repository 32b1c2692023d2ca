//! One attack: a command, how often it is repeated, and how that reaches the cluster.

use std::time::Instant;

use fastrand::Rng;
use skein_cluster::{Address, Config};
use skein_data::ShardId;
use skein_data::limits::{MAX_STEPS, MAX_TRANSACTION_BYTES};

use super::flood::Flood;
use super::grammar::{COMMANDS, CONDITIONS, FLUSHES, Grammar, LONE_COMMANDS, LONG_REPLIES};
use super::report::FuzzReport;
use super::timeouts::ATTACK_TIME;

/// A script ends once it is this long, or has this many units. A connection then starts it again.
const SCRIPT_BYTES: usize = 8 << 20;
const SCRIPT_UNITS: usize = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shape {
    Pipeline,
    Async,
    /// Blocks that each repeat the command up to this often, as far as the limits on their size allow.
    Blocks {
        repeats: usize,
        is_async: bool,
        has_token: bool,
    },
}

pub(super) struct Attack {
    template: &'static str,
    grammar: Grammar,
    shape: Shape,
    flood: Flood,
    /// If set, each connection sends this many units, and the next batch waits for all their replies.
    batch: Option<usize>,
    rng: Rng,
}

impl Attack {
    pub fn draw(config: &Config, mut rng: Rng) -> Self {
        let (slots, nodes) = (config.slot_map(), addresses(config));
        let first = rng.u16(..slots.shards());
        let shards = (0..if rng.u8(..3) == 0 { 2 } else { 1 }).map(|more| (first + more) % slots.shards());
        let grammar = Grammar::draw(shards.map(|shard| tag(config, shard)).collect(), &mut rng);

        let templates = [COMMANDS, CONDITIONS, LONE_COMMANDS].concat();
        let template = templates[rng.usize(..templates.len())];
        let shape = match rng.u8(..4) {
            _ if template.contains("WATCH") || template.contains("EXEC") => Shape::Pipeline,
            hash if CONDITIONS.contains(&template) || (hash < 2 && COMMANDS.contains(&template)) => {
                Shape::Blocks {
                    repeats: [1, 7, 30, MAX_STEPS, MAX_STEPS][rng.usize(..5)],
                    is_async: rng.bool(),
                    has_token: rng.u8(..4) == 0,
                }
            }
            hash if hash % 2 == 0 => Shape::Pipeline,
            _ => Shape::Async,
        };
        let flood = Flood {
            nodes: if rng.bool() { vec![nodes[rng.usize(..nodes.len())].clone()] } else { nodes },
            connections: [1, 1, 1, 4, 30, 300, 2_000][rng.usize(..7)],
            reads: rng.u8(..8) > 0,
            repeats: true,
        };
        Self { template, grammar, shape, flood, batch: None, rng }
    }

    /// Short commands that read a few hot keys many times.
    pub fn draw_for_replies(config: &Config, mut rng: Rng) -> Self {
        let (shards, mut nodes) = (config.slot_map().shards(), addresses(config));
        let (first, count) = (rng.u16(..shards), if rng.u8(..4) == 0 { 1 } else { shards });
        let tags = (first..first + count).map(|shard| tag(config, shard % shards));
        let template = LONG_REPLIES[rng.usize(..LONG_REPLIES.len())];
        let grammar = Grammar::draw_for_replies(template, tags.collect(), &mut rng);
        let shape = match rng.u8(..3) {
            0 if !template.starts_with("SCAN") => {
                let repeats = if template.contains("...") { 1 } else { grammar.repeats };
                Shape::Blocks { repeats, is_async: true, has_token: rng.u8(..3) == 0 }
            }
            1 => Shape::Pipeline,
            _ => Shape::Async,
        };
        rng.shuffle(&mut nodes);
        let batch = [Some(32), Some(32), Some(1_000), None][rng.usize(..4)];
        let flood = Flood {
            nodes,
            connections: [1, 1, 4, 30][rng.usize(..4)],
            reads: true,
            repeats: batch.is_none(),
        };
        Self { template, grammar, shape, flood, batch, rng }
    }

    pub fn flushes(&self) -> bool {
        FLUSHES.contains(&self.template)
    }

    /// Creates its data, and then floods the cluster.
    pub fn run(mut self) -> FuzzReport {
        let database = [0, 0, 1, 2][self.rng.usize(..4)];
        let in_database = |script: Vec<u8>| [format!("SELECT {database}\r\n").into_bytes(), script].concat();
        let mut report = send_once(
            self.flood.nodes.clone(),
            &in_database(self.grammar.setup(self.template, &mut self.rng)),
        );
        let (script, deadline) = (in_database(self.script()), Instant::now() + ATTACK_TIME);
        report.add(self.flood.run(&script, deadline));
        while self.batch.is_some() && Instant::now() < deadline {
            report.add(self.flood.run(&script, deadline));
        }
        let Self { template, shape, flood, grammar, batch, .. } = self;
        let batches = batch.map_or_else(String::new, |units| format!(" in batches of {units}"));
        report.attacks.push(format!(
            "`{template}` in database {database} as {shape:?}{batches} {flood} with {grammar:?}"
        ));
        report
    }

    fn script(&mut self) -> Vec<u8> {
        let Self { template, grammar, rng, .. } = self;
        let mut script = Vec::new();
        for _ in 0..self.batch.unwrap_or(SCRIPT_UNITS) {
            match self.shape {
                Shape::Pipeline => _ = grammar.write(template, b"", rng, &mut script),
                Shape::Async => _ = grammar.write(template, b"ASYNC 1\r\n", rng, &mut script),
                Shape::Blocks { repeats, is_async, has_token } => {
                    script.extend(if is_async { &b"ASYNC 1\r\nMULTI\r\n"[..] } else { b"MULTI\r\n" });
                    if has_token {
                        grammar.write("ONCE $token SENT $now", b"", rng, &mut script);
                    }
                    let (mut steps, mut bytes) = (1, 0);
                    for _ in 0..repeats {
                        let more = grammar.write(template, b"", rng, &mut script);
                        (steps, bytes) = (steps + more.0, bytes + more.1);
                        if steps + more.0 > MAX_STEPS || bytes + more.1 > MAX_TRANSACTION_BYTES {
                            break;
                        }
                    }
                    script.extend(b"EXEC\r\n");
                }
            }
            if script.len() >= SCRIPT_BYTES {
                break;
            }
        }
        script
    }
}

/// Removes all keys.
pub(super) fn flush(config: &Config) -> FuzzReport {
    send_once(addresses(config), b"FLUSHALL\r\n")
}

pub(super) fn send_once(nodes: Vec<Address>, script: &[u8]) -> FuzzReport {
    Flood { nodes, connections: 1, reads: true, repeats: false }.run(script, Instant::now() + ATTACK_TIME)
}

/// A hash tag that puts a key on `shard`.
pub(super) fn tag(config: &Config, shard: ShardId) -> String {
    let (slots, mut tags) = (config.slot_map(), (0_u32..).map(|tag| tag.to_string()));
    tags.find(|tag| slots.shard_of(tag.as_bytes()) == shard).expect("every shard has slots")
}

pub(super) fn addresses(config: &Config) -> Vec<Address> {
    config.nodes().map(|(_, node)| node.client.clone()).collect()
}
