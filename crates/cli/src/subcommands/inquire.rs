//! `skein stuck` and `skein hot`

use std::time::Duration;

use serde::Serialize;
use skein_cluster::{Inquiry, Stuck};

use crate::options::QueryArgs;
use crate::output::print;
use crate::table::table;

const PATIENCE: Duration = Duration::from_secs(3);
const ROWS_SHOWN: usize = 25;

pub fn stuck(args: QueryArgs) -> anyhow::Result<()> {
    let inquiry = args.target.find(PATIENCE)?.remote().stuck()?;
    let headings = ["WAITED", "AT", "TRANSACTION", "SHARDS", "NO ANSWER FROM", "A KEY", "WAITS FOR"];
    let list = |shards: &[u16]| shards.iter().map(u16::to_string).collect::<Vec<_>>().join(",");
    args.show(
        &inquiry,
        "No transaction has waited for long.",
        headings,
        |Stuck { node, transaction, .. }| {
            [
                format!("{:.1} s", transaction.age_us as f64 / 1e6),
                node.clone(),
                transaction.id.clone(),
                list(&transaction.shards),
                list(&transaction.silent),
                transaction.key.clone().unwrap_or_default(),
                transaction.awaits.clone(),
            ]
        },
    )
}

pub fn hot(args: QueryArgs) -> anyhow::Result<()> {
    let inquiry = args.target.find(PATIENCE)?.remote().hot_keys()?;
    args.show(&inquiry, "No key stands out.", ["READS/S", "WRITES/S", "SHARD", "KEY"], |hot| {
        [
            format!("{:.0}", hot.reads_per_s),
            format!("{:.0}", hot.writes_per_s),
            hot.shard.to_string(),
            hot.key.clone(),
        ]
    })
}

impl QueryArgs {
    fn show<T: Serialize, const N: usize>(
        &self,
        inquiry: &Inquiry<T>,
        if_none: &str,
        headings: [&str; N],
        row: impl Fn(&T) -> [String; N],
    ) -> anyhow::Result<()> {
        if self.json {
            return print(&serde_json::to_string_pretty(inquiry)?);
        }
        let mut text = match inquiry.found.is_empty() {
            true => format!("{if_none}\n"),
            false => table(headings, inquiry.found.iter().take(ROWS_SHOWN).map(row)),
        };
        if !inquiry.silent.is_empty() {
            text += &format!("\nNo answer from {}; see `skein status`.", inquiry.silent.join(", "));
        }
        print(&text)
    }
}
