//! The operator's programs for driving someone else's hypervisor.

use std::path::Path;
use std::process::Stdio;

use crate::Assignment;
use crate::paths::RunDir;

/// Runs `program FLOCK VM URI...` and fails with the last line of its error output. No shell is
/// involved. Dropping the future kills the program.
pub async fn run(program: &Path, vm: &Assignment, run_dir: &RunDir) -> Result<(), String> {
    let uris = vm.spec.disks.iter().map(|disk| run_dir.uri(vm, &disk.name));
    let large_sectors = Vec::from_iter(vm.spec.large_sectors.iter().map(|disk| disk.as_str()));
    // A file, since a hypervisor that the hook leaves running would keep a pipe open.
    let log = run_dir.launch(&vm.guest_id()).0.join("hook.log");
    let status = async {
        let mut command = tokio::process::Command::new(program);
        command.arg(&vm.flock).arg(vm.spec.name.as_str()).args(uris);
        command.env("FLOCKSHIFT_LARGE_SECTORS", large_sectors.join(","));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(std::fs::File::create(&log)?);
        command.process_group(0).kill_on_drop(true).status().await
    };
    match status.await {
        Ok(status) if status.success() => Ok(()),
        Ok(status) => {
            let said = std::fs::read_to_string(&log).unwrap_or_default();
            let last = said.lines().next_back().unwrap_or("it gave no reason");
            Err(format!("{} ended with {status}: {last}", program.display()))
        }
        Err(error) => Err(format!("cannot run {}: {error}", program.display())),
    }
}
