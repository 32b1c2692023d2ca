//! Parsers of the options that both commands have.

use std::ops::Range;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use skein_cluster::Order;

/// Parses `--seeds A..B`.
pub fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let bounds = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    bounds.filter(|range| !range.is_empty()).ok_or("give two numbers, the smaller first, as in 0..10000")
}

/// Parses `--delivery`.
pub fn delivery_parser() -> impl TypedValueParser<Value = Order> {
    PossibleValuesParser::new(["conflict-aware", "total-order"])
        .map(|name| if name == "total-order" { Order::Total } else { Order::ConflictAware })
}
