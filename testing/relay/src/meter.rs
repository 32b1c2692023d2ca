//! Reads what the whole machine has used. Much of a packet's cost lies outside the program.

use std::fs::read_to_string;
use std::time::Instant;

use anyhow::{Context, Result};

use crate::record::{Role, Usage};

pub struct Reading {
    at: Instant,
    packets: u64,
    segments: f64,
    busy_ticks: f64,
    stolen_ticks: f64,
}

impl Reading {
    pub fn take(packets: u64) -> Result<Self> {
        let stat = read_to_string("/proc/stat").context("cannot read /proc/stat")?;
        let ticks: Vec<f64> = stat.split_whitespace().skip(1).map_while(|word| word.parse().ok()).collect();
        let &[user, nice, system, _idle, _io_wait, irq, soft_irq, stolen_ticks] =
            ticks.first_chunk().context("/proc/stat has no steal time")?;

        let snmp = read_to_string("/proc/net/snmp").context("cannot read /proc/net/snmp")?;
        let mut tcp = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
        let (names, values) = tcp.next().zip(tcp.next()).context("/proc/net/snmp has no TCP counters")?;
        let counters = names.zip(values).filter(|(name, _)| ["InSegs", "OutSegs"].contains(name));
        let segments = counters.map(|(_, value)| value.parse::<f64>()).sum::<Result<_, _>>()?;

        let busy_ticks = user + nice + system + irq + soft_irq;
        Ok(Self { at: Instant::now(), packets, segments, busy_ticks, stolen_ticks })
    }

    pub fn since(&self, earlier: &Self, role: Role) -> Usage {
        let ticks_a_second = rustix::param::clock_ticks_per_second() as f64;
        Usage {
            role,
            seconds: (self.at - earlier.at).as_secs_f64(),
            packets: (self.packets - earlier.packets) as f64,
            segments: self.segments - earlier.segments,
            busy_seconds: (self.busy_ticks - earlier.busy_ticks) / ticks_a_second,
            stolen_seconds: (self.stolen_ticks - earlier.stolen_ticks) / ticks_a_second,
        }
    }
}
