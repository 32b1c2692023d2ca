//! `skein issue-cert`

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::Context;
use skein_cluster::{
    Authority, CONFIG_FILE, Config, Spare, identities, issue_certificate, publish_trust, retire_spare_of,
};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("what").required(true)))]
pub struct Args {
    /// The folder that `skein init` wrote. The node's addresses are taken from the cluster.toml there
    #[arg(long)]
    dir: PathBuf,
    /// The id of the node that gets a new key. Its earlier ones are revoked
    #[arg(group = "what")]
    node: Option<String>,
    /// Renew the authority's certificate and every node's. Passwords stay, and old files work beside new ones until --retire-old
    #[arg(long, group = "what")]
    all: bool,
    /// Make a second authority, which is trusted beside the first. The next --all signs with it
    #[arg(long, group = "what")]
    new_authority: bool,
    /// Once every node has its latest key: revoke the earlier keys, and end the trust in the earlier authority
    #[arg(long, group = "what")]
    retire_old: bool,
    /// Issue the key with which `skein spare` waits on this host. Its earlier ones are revoked
    #[arg(long, group = "what", value_name = "HOST")]
    spare: Option<String>,
}

pub fn run(Args { dir, node, new_authority, retire_old, spare, .. }: Args) -> anyhow::Result<()> {
    let (config, authority) = (Config::load(dir.join(CONFIG_FILE))?, Authority::at(&dir));
    let mut nodes = identities(&config);
    let dir = dir.display();
    if let Some(node) = node {
        retire_spare_of(&authority, config.find(&node)?.1)?;
        let path = issue_certificate(&authority, &config, &node)?;
        nodes.retain(|(id, _)| *id == node);
        authority.revoke_earlier(&nodes)?;
        say!("Wrote {}. Copy it to {node}'s folder of keys, and send {node} SIGHUP.", path.display());
        say!(
            "Then, to shut out its old key, copy {dir}/keys/revoked.txt to every host, and send each node SIGHUP."
        );
        say!("Give each client its new file from {dir}/credentials, or {dir}/crl.pem.");
    } else if let Some(spare) = spare {
        let spare = Spare::parse(spare.trim()).context("give the spare's name or IP address as --spare")?;
        let path = authority.issue_to_spare(&spare.host.name)?;
        authority.retire_earlier_spares(&spare.host.name)?;
        say!("Wrote {}. Copy it to that host's folder of keys, with ca.pem and users.toml.", path.display());
        say!("Send SIGHUP to any spare that waits there with an earlier key.");
    } else if retire_old {
        authority.retire_old(&nodes)?;
        say!(
            "Only the latest keys count now. Copy {dir}/keys/{{ca.pem,revoked.txt}} to every host, and send each node SIGHUP."
        );
        say!("Give each client the new ca.pem, or its new file from {dir}/credentials.");
    } else if new_authority {
        authority.add_next()?;
        say!("{dir}/keys/ca.pem now has both authorities. Copy it to every host, and send each node SIGHUP.");
        say!(
            "Give each client that file, or its new one from {dir}/credentials. Only then run the command with --all."
        );
    } else {
        authority.renew()?;
        // Spares go first, since a node that leaves takes only earlier keys of its host with it.
        authority.spares().iter().try_for_each(|host| authority.issue_to_spare(host).map(drop))?;
        nodes.iter().try_for_each(|(id, _)| issue_certificate(&authority, &config, id).map(drop))?;
        say!(
            "Renewed all certificates. Copy {dir}/keys/{{ca.pem,node-NODE.pem}} to each node, and send it SIGHUP. Do likewise for any spares."
        );
        say!("Give each client the new ca.pem, or its new file from {dir}/credentials.");
        say!("The old keys work until you run the command with --retire-old.");
    }
    publish_trust(&authority, &config)?;
    if let Some(warning) = authority.expiry().and_then(|expiry| expiry.warning(SystemTime::now())) {
        say_err!("warning: {warning}\n");
    }
    Ok(())
}
