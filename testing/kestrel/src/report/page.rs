//! The report as one web page that needs no other file, no script and no network.

use skein_chart::{STYLE, escape};

use super::{chart, count, p99};
use crate::{Report, Violation};

impl Report {
    /// The report as a self-contained HTML page.
    pub fn to_html(&self) -> String {
        let shortfalls = self.shortfalls.iter().map(|shortfall| format!("<li>{}</li>", escape(shortfall)));
        let refused = if self.unanswered > 0 { r#"<span class="refused">refused</span>"# } else { "" };
        format!(
            include_str!("page.html"),
            style = STYLE,
            mood = mood(self.held),
            verdict = self.verdict(),
            shortfalls = shortfalls.collect::<String>(),
            tiles = self.tiles(),
            refused = refused,
            throughput = chart::throughput(self),
            shard = self.series_shard,
            waits = chart::waits(self),
            events = self.event_table(),
            keys = count(self.findings.keys_checked),
            checks = self.checks(),
            results = table(self.results()),
            conditions = table(self.conditions()),
        )
    }

    fn tiles(&self) -> String {
        let clean = self.findings.violations.is_empty();
        let tiles = [
            (count(self.committed_per_s as u64), "committed a second"),
            (p99(&self.waits), "p99, all bookings"),
            (p99(&self.cross_shard_waits), "p99, cross-shard"),
            (format!("{:.0} µs", self.server_cpu_us_per_booking), "server CPU a booking"),
            (if clean { "clean" } else { "failed" }.into(), "audit"),
        ];
        tiles.map(|(figure, label)| format!("<div><b>{figure}</b>{label}</div>")).concat()
    }

    fn event_table(&self) -> String {
        if self.events.is_empty() {
            return String::new();
        }
        let rows = self.events.iter().map(|event| {
            let waits = [&event.bystanders, &event.affected, &event.everyone];
            format!(
                r#"<tr><td>{:.1} s</td><td class="check {}">{}</td>{}<td>{}</td></tr>"#,
                event.at_s,
                mood(event.shortfalls.is_empty()),
                escape(&event.what),
                waits.map(|waits| format!("<td>{}</td>", p99(waits))).concat(),
                event.recovery(),
            )
        });
        let heads = ["at", "event", "bystanders’ p99", "affected p99", "everyone’s p99", "recovery"];
        format!(
            r#"<section><h2>Events</h2><table class="events"><tr>{}</tr>{}</table></section>"#,
            heads.map(|head| format!("<th>{head}</th>")).concat(),
            rows.collect::<String>(),
        )
    }

    fn checks(&self) -> String {
        let check = |violation: Violation| match self.findings.violations.get(&violation) {
            None => format!(r#"<li class="check good">no {violation}</li>"#),
            Some(cases) => {
                let examples =
                    cases.examples.iter().map(|example| format!("<code>{}</code>", escape(example)));
                let (number, examples) = (count(cases.count), examples.collect::<String>());
                format!(r#"<li class="check bad">{violation}: {number}{examples}</li>"#)
            }
        };
        Violation::OF_BOOKINGS.map(check).concat()
    }
}

fn mood(good: bool) -> &'static str {
    if good { "good" } else { "bad" }
}

fn table(rows: Vec<(&str, String)>) -> String {
    rows.iter().map(|(label, text)| format!("<tr><th>{label}</th><td>{}</td></tr>", escape(text))).collect()
}
