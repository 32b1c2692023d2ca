//! `skein bench --workload … --seeds A..B`

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use skein_cluster::{LocalCluster, Ports, Spec, Target};
use skein_kestrel::transfers::Report;

use super::run_seed;
use crate::subcommands::bench::{Args, write};

const SHARDS: u16 = 8;
const DELAY: Duration = Duration::from_millis(1);

/// Prints a line for each seed, and a summary. Leaves each seed's full report in the folder.
pub fn run(args: &Args, seeds: Range<u64>) -> anyhow::Result<()> {
    let dir = args.target.dir.as_deref().context("--seeds needs a --dir")?;
    let (began, mut reports, mut errors) = (Instant::now(), Vec::new(), Vec::new());
    for seed in seeds {
        match run_on_fresh_cluster(args, seed, &dir.join(format!("seed-{seed}"))) {
            Ok(report) => {
                say!("{seed:>4}  {}", report.one_line());
                reports.push(report);
            }
            Err(error) => {
                say!("{seed:>4}  ERROR: {error:#}");
                errors.push(seed);
            }
        }
    }
    let all = reports.len() + errors.len();
    let (held, each_s) =
        (reports.iter().filter(|it| it.held).count(), began.elapsed().as_secs_f64() / all as f64);
    say!("\n{held} of {all} held, at {each_s:.0} s each. The reports are in {}.", dir.display());
    summarize(&reports, &errors);
    write(args.json.as_deref(), &serde_json::to_string_pretty(&reports)?)?;
    let is_clean = reports.iter().all(|report| report.checked.findings.violations.is_empty());
    ensure!(
        is_clean && errors.is_empty(),
        "some audits failed or were not made; their clusters' folders are kept"
    );
    Ok(())
}

fn run_on_fresh_cluster(args: &Args, seed: u64, dir: &Path) -> anyhow::Result<Report> {
    ensure!(!dir.exists(), "{} is left from another run; remove it", dir.display());
    let shards = args.transfers.shards.unwrap_or(SHARDS);
    let ports = Ports::reserve(usize::from(shards) * 3)?;
    let spec =
        Spec { shards: Some(shards), port: Some(ports.first()), delay: Some(DELAY), ..Spec::default() };
    let cluster = args.transfers.with_server(LocalCluster::create(dir, &spec)?);
    let guard = cluster.guard()?;
    cluster.start()?;
    let report = run_seed(args, seed, &Target::Local(cluster), &|_| ())?;
    drop(guard);
    let path = dir.with_extension("txt");
    fs::write(&path, report.to_string()).with_context(|| format!("cannot write {}", path.display()))?;
    if report.checked.findings.violations.is_empty() {
        fs::remove_dir_all(dir).with_context(|| format!("cannot remove {}", dir.display()))?;
    }
    Ok(report)
}

fn summarize(reports: &[Report], errors: &[u64]) {
    let mut seeds_by_problem = BTreeMap::<String, Vec<u64>>::new();
    seeds_by_problem.extend((!errors.is_empty()).then(|| ("could not be run".into(), errors.to_vec())));
    for report in reports {
        let missed = report.shortfalls.iter().map(|shortfall| format!("missed {shortfall}"));
        let audit = (!report.checked.findings.violations.is_empty()).then(|| "failed the audit".into());
        let generator = report.generator.bottleneck.as_ref().map(|_| "were limited by the generator".into());
        for problem in missed.chain(audit).chain(generator) {
            seeds_by_problem.entry(problem).or_default().push(report.plan.seed);
        }
    }
    for (problem, seeds) in seeds_by_problem {
        say!("{:>4} {problem}: seeds {seeds:?}", seeds.len());
    }
    let mut back_ms: Vec<_> =
        reports.iter().filter_map(|it| it.recovery.as_ref()?.p99_back_after_ms).collect();
    back_ms.sort_by(f64::total_cmp);
    if let Some(longest_ms) = back_ms.last() {
        let (count, median_s, longest_s) =
            (back_ms.len(), back_ms[back_ms.len() / 2] / 1e3, longest_ms / 1e3);
        say!(
            "p99 came back in {count} runs: after {median_s:.1} s in the median, and {longest_s:.1} s at most."
        );
    }
}
