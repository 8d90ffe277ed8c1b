# A file that was deployed during a target's first start counted as output

- **Found by:** a model, by reading the code.
- **Symptom:** The verdict could mix two builds.
- **Cause:** Only the modification time told input from output.
- **Fix:** The command or the services [start again](../one-build.md).
- **Test:** `DeploymentAtStartTest`, `DeploymentIT.aNamedFileThatIsDeployedDuringTheFirstStartGivesEveryAnswer`.
- **Cost:** A target that rewrites an existing file gives its first answer twice.
