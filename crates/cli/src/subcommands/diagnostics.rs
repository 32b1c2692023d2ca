//! `skein stuck` and `skein hot`

use serde::Serialize;
use skein_cluster::{Answers, Stuck};

use crate::options::QueryArgs;
use crate::output::print;
use crate::table::table;

const ROWS_SHOWN: usize = 25;

pub fn stuck(args: QueryArgs) -> anyhow::Result<()> {
    let answers = args.target.find()?.remote().stuck()?;
    let headings = ["WAITED", "AT", "TRANSACTION", "SHARDS", "NO ANSWER FROM", "A KEY", "WAITS FOR"];
    let list = |shards: &[u16]| shards.iter().map(u16::to_string).collect::<Vec<_>>().join(",");
    args.show(
        &answers,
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
    let answers = args.target.find()?.remote().hot_keys()?;
    args.show(&answers, "No hot keys.", ["READS/S", "WRITES/S", "SHARD", "KEY"], |hot| {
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
        answers: &Answers<T>,
        if_none: &str,
        headings: [&str; N],
        row: impl Fn(&T) -> [String; N],
    ) -> anyhow::Result<()> {
        if self.json {
            return print(&serde_json::to_string_pretty(answers)?);
        }
        let mut text = match answers.found.is_empty() {
            true => format!("{if_none}\n"),
            false => table(headings, answers.found.iter().take(ROWS_SHOWN).map(row)),
        };
        if !answers.silent.is_empty() {
            text += &format!("\nNo answer from {}; see `skein status`.", answers.silent.join(", "));
        }
        print(&text)
    }
}
