//! A `vlake serve` process that the check starts, and the faults that it can suffer.

use std::fs;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::{Rng, RngExt};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

use super::files::{Corruption, copy_directory, corrupt_file, list_files};
use super::options::RunOptions;
use super::recorder::{CALL_TIMEOUT, create_http_client};
use super::store::S3_REGION;
use crate::history::{CacheState, Direction, Fault, ProcessReport};
use crate::proxy::{Link, Proxy, ProxyFault};

/// A node listens on its port for clients, and this much higher for its peers.
const PEER_PORT_OFFSET: u16 = 1000;

pub struct Node {
    pub url: String,
    pub reports: Vec<ProcessReport>,
    index: usize,
    /// See [`reserve_port`].
    _port_reservation: UdpSocket,
    command: Command,
    process: Option<Child>,
    memory_limit_bytes: u64,
    log_path: PathBuf,
    cache_directory: PathBuf,
    /// A copy of the cache directory from an earlier time.
    old_cache_directory: PathBuf,
    http_client: reqwest::Client,
    pub store_proxy: Option<Proxy>,
}

/// Returns a UDP socket on `port` if both TCP ports of a node are free. The socket keeps concurrent
/// runs from choosing the same port while the node is starting or killed.
fn reserve_port(port: u16) -> Option<UdpSocket> {
    let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    (is_free(port) && is_free(port + PEER_PORT_OFFSET)).then_some(reservation)
}

/// Starts the serving nodes, then the index nodes, and waits until all are ready.
pub async fn start_nodes(binary: &Path, store: &str, options: &RunOptions) -> Result<Vec<Node>> {
    let reservations = (options.local.first_port..options.local.first_port + PEER_PORT_OFFSET)
        .filter_map(reserve_port);
    let node_count = options.local.serving_node_count + options.local.index_node_count;
    let mut nodes = Vec::new();
    let link = Link::new(options.local.store_megabits_per_second);
    for (index, reservation) in reservations.take(node_count).enumerate() {
        let mut store_proxy = None;
        if let Some(s3) = options.s3.as_ref().filter(|_| options.local.store_proxy) {
            let (listen, seed) =
                ((Ipv4Addr::LOCALHOST, 0).into(), options.seed << 8 | index as u64);
            store_proxy = Some(Proxy::start(listen, &s3.s3_endpoint, link.clone(), seed).await?);
        }
        let mut node = Node::new(index, reservation, binary, store, store_proxy, options)?;
        node.start_process()?;
        nodes.push(node);
    }
    for node in &mut nodes {
        node.wait_until_ready().await?;
    }
    Ok(nodes)
}

impl Node {
    fn new(
        index: usize,
        port_reservation: UdpSocket,
        binary: &Path,
        store: &str,
        store_proxy: Option<Proxy>,
        options: &RunOptions,
    ) -> Result<Self> {
        let port = port_reservation.local_addr()?.port();
        let directory = options.output_directory.join(format!("node-{index}"));
        fs::create_dir_all(&directory)?;
        let (log_path, cache_directory) = (directory.join("log.txt"), directory.join("cache"));
        let log = fs::File::options().create(true).append(true).open(&log_path)?;
        let roles = match index {
            0 => "query,ingest,index",
            _ if index < options.local.serving_node_count => "query,ingest",
            _ => "index",
        };
        let mut command = Command::new(binary);
        command
            .args(["serve", "--store", store, "--roles", roles, "--threads", "2"])
            .args(["--listen", &format!("127.0.0.1:{port}")])
            .args(["--memory-limit", &format!("{}MiB", options.local.memory_limit_mib)])
            .args(["--allow-fault-injection", "--exit-on-stdin-close", "--cache-dir"])
            .arg(&cache_directory)
            // The earliest exit after SIGTERM leaves the other nodes the least time.
            .env("VLAKE_MIN_DRAIN_SECONDS", "0")
            .args(&options.local.serve_arguments)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true);
        if let Some(zone_count) = options.local.zone_count {
            command.args(["--zone", &format!("zone-{}", index % zone_count)]);
        }
        if let Some(s3) = &options.s3 {
            let proxy_url = store_proxy.as_ref().map(|proxy| format!("http://{}", proxy.address));
            command.envs([
                ("AWS_ENDPOINT_URL", proxy_url.as_deref().unwrap_or(&s3.s3_endpoint)),
                ("AWS_ACCESS_KEY_ID", &s3.s3_access_key),
                ("AWS_SECRET_ACCESS_KEY", &s3.s3_secret_key),
                ("AWS_REGION", S3_REGION),
            ]);
        }
        Ok(Self {
            url: format!("http://127.0.0.1:{port}"),
            reports: Vec::new(),
            index,
            _port_reservation: port_reservation,
            command,
            process: None,
            memory_limit_bytes: options.local.memory_limit_mib << 20,
            log_path,
            cache_directory,
            old_cache_directory: directory.join("old-cache"),
            http_client: create_http_client()?,
            store_proxy,
        })
    }

    fn start_process(&mut self) -> Result<()> {
        self.process = Some(self.command.spawn().context("cannot start --binary")?);
        Ok(())
    }

    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        let mut cause = String::new();
        while Instant::now() < deadline {
            let process = self.process.as_mut().context("the node was not started")?;
            if let Some(status) = process.try_wait()? {
                bail!("node {} exited with {status}; see {}", self.index, self.log_path.display());
            }
            let response = self.http_client.get(format!("{}/readyz", self.url)).send().await;
            cause = match response {
                Ok(response) if response.status().is_success() => return Ok(()),
                Ok(response) => response.text().await.unwrap_or_default(),
                Err(error) => error.to_string(),
            };
            sleep(Duration::from_millis(20)).await;
        }
        bail!("node {} is not ready after {CALL_TIMEOUT:?}: {cause}", self.index)
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        let id = self.process.as_ref().and_then(Child::id).context("the node does not run")?;
        Ok(kill_process(Pid::from_raw(id.try_into()?).context("invalid process id")?, signal)?)
    }

    /// Ends the process with `signal` and adds its report.
    pub async fn stop_process(&mut self, signal: Signal) -> Result<()> {
        let Some(process) = &mut self.process else { return Ok(()) };
        let peak_resident_bytes = process.id().and_then(read_peak_resident_bytes).unwrap_or(0);
        let mut unexpected_exit = process.try_wait()?.map(|status| status.to_string());
        if unexpected_exit.is_none() {
            self.send_signal(signal)?;
            let mut process = self.process.take().expect("the process was just signalled");
            // `wait` would close the standard input, which also makes the node exit.
            let _stdin = process.stdin.take();
            let status = timeout(CALL_TIMEOUT, process.wait()).await;
            let status = status.with_context(|| format!("node {} does not exit", self.index))??;
            let is_expected = signal == Signal::KILL || status.success();
            unexpected_exit = (!is_expected).then(|| format!("{status} after SIGTERM"));
        }
        self.process = None;
        self.reports.push(ProcessReport {
            node: self.index,
            unexpected_exit,
            peak_resident_bytes,
            memory_limit_bytes: self.memory_limit_bytes,
        });
        Ok(())
    }

    pub async fn inject_fault(&mut self, fault: Fault) -> Result<()> {
        let cut_from_peers = |direction| {
            json!({
                "drop_incoming_peer_calls": direction != Direction::Outgoing,
                "drop_outgoing_peer_calls": direction != Direction::Incoming,
            })
        };
        let settings = match fault {
            Fault::Kill(_) => return self.stop_process(Signal::KILL).await,
            Fault::Terminate => return self.stop_process(Signal::TERM).await,
            Fault::Pause => return self.send_signal(Signal::STOP),
            Fault::External => return Ok(()),
            Fault::Proxy(fault) => return self.set_proxy_fault(Some(fault)),
            Fault::CutFromPeers(direction) => cut_from_peers(direction),
            Fault::CutFromStore => json!({"store_unreachable": true}),
            Fault::CutFromAll => {
                let mut settings = cut_from_peers(Direction::Both);
                settings["store_unreachable"] = json!(true);
                settings
            }
            Fault::StoreErrors => json!({"store_error_rate": 0.3}),
            Fault::SlowDisk => json!({"disk_read_delay_ms": 100}),
            Fault::HungDisk => json!({"disk_writes_hang": true}),
            Fault::ClockOffset { seconds } => json!({"clock_offset_seconds": seconds}),
        };
        self.put_fault_settings(&settings).await
    }

    pub async fn remove_fault(&mut self, fault: Fault, rng: &mut impl Rng) -> Result<()> {
        match fault {
            Fault::Kill(cache_state) => {
                self.change_cache(cache_state, rng)?;
                self.start_process()
            }
            Fault::Terminate => self.start_process(),
            Fault::Pause => self.send_signal(Signal::CONT),
            Fault::Proxy(_) => self.set_proxy_fault(None),
            _ => self.put_fault_settings(&json!({})).await,
        }
    }

    fn set_proxy_fault(&self, fault: Option<ProxyFault>) -> Result<()> {
        self.store_proxy.as_ref().context("the node has no store proxy")?.set_fault(fault);
        Ok(())
    }

    async fn put_fault_settings(&self, settings: &Value) -> Result<()> {
        let request = self.http_client.put(format!("{}/v1/node/faults", self.url)).json(settings);
        let response = request.send().await.and_then(reqwest::Response::error_for_status);
        response.with_context(|| format!("no fault settings; see {}", self.log_path.display()))?;
        Ok(())
    }

    /// Keeps a copy of the cache for [`CacheState::Old`], unless there is one.
    pub fn save_cache(&self) -> Result<()> {
        if self.old_cache_directory.exists() {
            return Ok(());
        }
        copy_directory(&self.cache_directory, &self.old_cache_directory)
    }

    fn change_cache(&self, state: CacheState, rng: &mut impl Rng) -> Result<()> {
        if matches!(state, CacheState::Empty | CacheState::Old) && self.cache_directory.exists() {
            fs::remove_dir_all(&self.cache_directory)?;
        }
        match state {
            CacheState::Intact | CacheState::Empty => {}
            CacheState::Old => fs::rename(&self.old_cache_directory, &self.cache_directory)?,
            CacheState::Corrupt => {
                for path in list_files(&self.cache_directory) {
                    let is_truncated = rng.random_bool(0.25);
                    let corruption = if is_truncated {
                        Corruption::Truncation
                    } else {
                        Corruption::BitFlipPerKib
                    };
                    corrupt_file(&path, corruption, rng)?;
                }
            }
        }
        Ok(())
    }
}

/// Returns `None` on a system without procfs.
fn read_peak_resident_bytes(process_id: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_stays_reserved_while_no_node_listens_on_it() {
        let reservation = (25_000..26_000).find_map(reserve_port).unwrap();
        assert!(reserve_port(reservation.local_addr().unwrap().port()).is_none());
    }
}
