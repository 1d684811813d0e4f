//! `driftline-networks`.

fn main() -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    return driftline_networks::run();
    #[cfg(not(target_os = "linux"))]
    anyhow::bail!("network namespaces need Linux")
}
