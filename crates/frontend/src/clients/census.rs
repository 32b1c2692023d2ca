//! Counting subscribers across nodes: the questions of this frontend's connections, and its answers to those of other nodes.

use std::collections::VecDeque;

use skein_commands::script::ScriptHost;
use skein_commands::{Answering, RequestId};
use skein_data::{Blob, Map, Question};
use skein_protocol::{CensusInput, Findings, NodeId, Refusal};

use super::Clients;
use crate::host::Host;

/// The work that a turn spends on answers.
const TURN_BYTES: isize = 1 << 20;

#[derive(Default)]
pub(super) struct Asked {
    /// The keys of the connections that wait, by serial number and request.
    own: Map<[u64; 2], usize>,
    /// The latest round of each leader, unless that has been answered.
    rounds: VecDeque<(NodeId, u64, Answering)>,
}

impl Asked {
    /// Whether it owes no answer.
    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty()
    }
}

impl<H: Host> Clients<H> {
    pub(super) fn ask_others(&mut self, key: usize, request: RequestId, question: Question) {
        let id = [self.clients[key].serial, request.0];
        self.asked.own.insert(id, key);
        self.host.census(CensusInput::Ask(id, question));
    }

    pub(super) fn on_counted(&mut self, id @ [serial, request]: [u64; 2], findings: Findings) {
        let now_us = self.host.node().monotonic_us();
        let Some(key) = self.asked.own.remove(&id) else { return };
        let Some(client) = self.find((key, serial)) else { return };
        if findings.is_err() {
            client.refused_us = Some(now_us);
        }
        client.session.on_counted(RequestId(request), findings.map_err(Refusal::Unreachable));
        self.poll_soon(key);
    }

    pub(super) fn on_asked(&mut self, leader: NodeId, round: u64, texts: &[Blob]) {
        let rounds = &mut self.asked.rounds;
        if !rounds.iter().any(|known| (known.0, known.1) == (leader, round)) {
            rounds.retain(|known| known.0 != leader);
            rounds.push_back((leader, round, Answering::new(texts)));
        }
    }

    pub(super) fn answer_leaders(&mut self) {
        let mut budget_bytes = TURN_BYTES;
        while let Some((leader, round, mut answering)) = self.asked.rounds.pop_front_if(|_| budget_bytes > 0)
        {
            let all = self.host.node().subscribers().cloned().unwrap_or_default();
            match answering.finish(&all, &mut budget_bytes) {
                Some(answers) => self.host.census(CensusInput::Answer(leader, round, answers)),
                None => self.asked.rounds.push_back((leader, round, answering)),
            }
        }
    }
}
