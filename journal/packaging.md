# Packaging

Status: current.

## The problem

Installing meant building from source, and copying a program and a unit to each server. There was nothing for containers or Kubernetes.

## The package

| Option | Verdict |
| --- | --- |
| `cargo-deb` | Not tried. It is one more tool to compile in CI, and makes no archive |
| debhelper | Not tried. It builds the source itself, and we want to package the program that `scripts/build-optimized` has tuned |
| **dpkg's own tools, on the archive's folder** | Chosen. One list of files serves both, and `dpkg-shlibdeps` finds the C library's version |

The archive has 15.6 MB and the package 11.6 MB. The unit is the one that `skein init` writes, with another path. An upgrade of the package restarts nothing, because servers that upgrade
at the same time would stop every shard. Removing it stops the server's nodes.

## Kubernetes

A config names formatted folders, and a volume exists only once its pod does. So a pod waits for an optional secret, and `install` formats its volume meanwhile. `skein init` rotates the ids within each shard,
so a pod looks its id up in `nodes.txt`.

The budget goes by `/health`. With `/safe-to-stop` as the probe, one dead node would make its whole shard unready, and a rolling update could not go on.

## What was run

| Piece | Run | Not run |
| --- | --- | --- |
| Package | Installed on Debian 12, `skein demo`, removed; `systemd-analyze verify` | Its scripts and its unit under a running systemd |
| `cargo install --git` | From a `file://` URL | From a host |
| Container file | | Everything, for want of an engine |
| Kubernetes | The manifests against the schemas of 1.37. `install` with a mock `kubectl`, twice. The 12 pods' own commands as local processes of user 6379, with other paths and ports, which formed a healthy cluster | Any cluster, so neither scheduling, volumes nor evictions |

CI has the first row, and runs `install` against a stand-in for `kubectl`. Updates [go by evictions](bugs/rolling-update-ignores-the-budget.md).
