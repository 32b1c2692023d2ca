//! Reads a running server: by a snapshot if it gives one, and otherwise key by key.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::ClientConfig;
use skein_client::Command;

use super::connection::{Connector, info_field, tls_config};
use super::url::{Address, Url};
use super::{masters, replica, scan};
use crate::progress::Stage;
use crate::staging::Intake;

/// How to read a running server.
#[derive(Default)]
pub struct ServerOptions {
    /// The password, unless the URL has one.
    pub password: Option<String>,
    /// A PEM file of the authorities to trust in place of the system's.
    pub ca: Option<PathBuf>,
    /// Asks for no snapshot. That spares the server a fork, and so suits one that is short of memory. It is off by default
    /// because a scan is slower and needs the writers stopped (`journal/import.md`).
    pub scans: bool,
    /// Reads a scanned server once, and not twice. That halves the time and lets its writers go on, which suits a cache. It is
    /// off by default because the copy is then not of one moment, and may lack list elements (`journal/import.md`).
    pub allows_changes: bool,
}

pub(super) struct Server {
    pub url: Url,
    tls: Option<Arc<ClientConfig>>,
    scans: bool,
    allows_changes: bool,
}

impl Server {
    pub fn new(
        url: &str,
        ServerOptions { password, ca, scans, allows_changes }: ServerOptions,
    ) -> Result<Self> {
        let url = Url::parse(url, password)?;
        ensure!(url.has_tls || ca.is_none(), "--source-ca needs a URL that begins with rediss://");
        let tls = url.has_tls.then(|| tls_config(ca.as_deref())).transpose()?;
        Ok(Self { url, tls, scans, allows_changes })
    }

    pub fn read(&self, intake: &mut Intake) -> Result<()> {
        let connector =
            Connector { tls: self.tls.clone(), login: &self.url.login, timeout: intake.options.timeout };
        self.read_all(&connector, intake)
            .with_context(|| format!("cannot read the server {}", self.url.address))
    }

    fn read_all(&self, connector: &Connector, intake: &mut Intake) -> Result<()> {
        let seed = &self.url.address;
        let info = connector.connect(seed)?.text(Command::new("INFO"))?;
        ensure!(
            info_field(&info, "sentinel_masters").is_none(),
            "it is a Sentinel; give its master's address"
        );
        let may_sync = !self.scans && !scan::is_skein(&info);
        if info_field(&info, "cluster_enabled") != Some("1") {
            replica::check(connector, seed, intake.progress)?;
            return self.read_nodes(connector, &[seed], may_sync, intake);
        }
        let masters = masters::find(connector, seed)?;
        intake
            .progress
            .note(&format!("The source is a cluster. Reading its {} masters in turn.", masters.len()));
        self.read_nodes(
            connector,
            &Vec::from_iter(masters.iter().map(|node| &node.address)),
            may_sync,
            intake,
        )?;
        ensure!(masters::find(connector, seed)? == masters, "its slots or masters changed while it was read");
        Ok(())
    }

    fn read_nodes(
        &self,
        connector: &Connector,
        nodes: &[&Address],
        may_sync: bool,
        intake: &mut Intake,
    ) -> Result<()> {
        let naming = |node: &Address, error: anyhow::Error| match *node == self.url.address {
            true => error,
            false => error.context(format!("its master {node} fails")),
        };
        let mut scanned = Vec::new();
        intake.begin(Stage::ReadingServer, None);
        for &node in nodes {
            if !may_sync || !read_snapshot(connector, node, intake).map_err(|error| naming(node, error))? {
                scan::read(connector, node, self.allows_changes, intake)
                    .map_err(|error| naming(node, error))?;
                scanned.push(node);
            }
        }
        if self.allows_changes || scanned.is_empty() {
            return Ok(());
        }
        ensure!(scanned.len() == nodes.len(), "only some of its masters give a snapshot; add --scan");
        // If two readings agree, they show the data as it was between them, unless a change was undone meanwhile.
        intake.begin(Stage::Rereading, None);
        nodes.iter().try_for_each(|node| {
            scan::read(connector, node, self.allows_changes, intake).map_err(|error| naming(node, error))
        })
    }
}

/// Returns false if the server gives none.
fn read_snapshot(connector: &Connector, node: &Address, intake: &mut Intake) -> Result<bool> {
    let mut connection = connector.connect(node)?;
    // A snapshot that is asked for during a save may be that save, which lacks the writes since it began.
    if let Some(mut age_s) = connection.age_of_save_s()? {
        intake.progress.note(&format!("{node} is saving a snapshot. Waiting for that to end."));
        while let Some(now_s) = connection.age_of_save_s()?.filter(|&now_s| now_s >= age_s) {
            age_s = now_s;
            std::thread::sleep(super::connection::LOOK_EVERY);
        }
    }
    match connection.into_snapshot()? {
        Ok(file) => skein_rdb::read_file(file, intake).context("cannot read its snapshot").map(|()| true),
        Err(reason) => {
            intake.progress.note(&format!("{node} gives no snapshot ({reason}). Reading it key by key."));
            Ok(false)
        }
    }
}
