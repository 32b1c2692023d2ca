//! Fault injection for whole sites of a local cluster.

use std::thread;

use skein_config::{NodeConfig, Zone};

use super::process::create_with_folder;
use super::{Fault, LocalCluster};
use crate::Error;

/// A fault of a site, or of the link between two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum SiteFault {
    /// Silently drops a site's traffic with all others, and with their clients.
    CutSite,
    /// The same for one link, such as a-c.
    CutLink,
    /// Ends all such cuts.
    HealSites,
    /// Freezes a site's nodes for good. Unlike killed ones they close no connections, which would tell their peers.
    PowerOff,
    /// Starts those nodes anew, as after a reboot.
    PowerOn,
}

impl LocalCluster {
    /// Applies `fault` to the site or the link with this name, and returns without waiting for the cluster to recover.
    pub fn site_fault(&self, fault: SiteFault, name: &str) -> Result<(), Error> {
        let sites = &self.config().sites;
        match fault {
            SiteFault::CutSite => {
                let site = sites.find(name)?;
                self.cut_links(|one, other| one != other && [one, other].contains(&site))
            }
            SiteFault::CutLink => {
                let ends = sites.find_link(name)?;
                self.cut_links(|one, other| ends == [one, other] || ends == [other, one])
            }
            SiteFault::HealSites => {
                self.at_once(None, |node| self.post_if_running(node, "/fault/heal-sites"))
            }
            SiteFault::PowerOff => {
                self.at_once(Some(sites.find(name)?), |node| match self.fault(Fault::Pause, &node.id) {
                    Err(Error::NotRunning(_)) => Ok(()),
                    paused => paused.and_then(|()| create_with_folder(&self.power_note(&node.id)).map(drop)),
                })
            }
            SiteFault::PowerOn => self.at_once(Some(sites.find(name)?), |node| {
                let is_off = self.pid(&node.id).is_none() || self.power_note(&node.id).exists();
                if is_off { self.fault(Fault::Reboot, &node.id) } else { Ok(()) }
            }),
        }
    }

    /// Both ends are told, and either is enough for the cut. So it outlasts the restart of one.
    fn cut_links(&self, is_cut: impl Fn(&Zone, &Zone) -> bool + Sync) -> Result<(), Error> {
        let sites = &self.config().sites;
        self.at_once(None, |node| {
            let others =
                sites.names.iter().filter(|other| node.zone.as_ref().is_some_and(|own| is_cut(own, other)));
            match Vec::from_iter(others.map(|other| sites.number(Some(other)).to_string())).join(",") {
                numbers if numbers.is_empty() => Ok(()),
                numbers => self.post_if_running(node, &format!("/fault/cut-sites={numbers}")),
            }
        })
    }

    fn post_if_running(&self, node: &NodeConfig, path: &str) -> Result<(), Error> {
        let _lock = self.lock(&node.id)?;
        self.pid(&node.id).map_or(Ok(()), |_| self.post(node, path))
    }

    /// Does something to all servers, or to those of a site.
    fn at_once(
        &self,
        site: Option<&Zone>,
        act: impl Fn(&NodeConfig) -> Result<(), Error> + Sync,
    ) -> Result<(), Error> {
        let servers =
            self.config().servers().filter(|(_, node)| site.is_none() || node.zone.as_ref() == site);
        thread::scope(|scope| {
            let threads = Vec::from_iter(servers.map(|(_, node)| scope.spawn(|| act(node))));
            threads.into_iter().try_for_each(|it| it.join().expect("a fault does not panic"))
        })
    }
}
