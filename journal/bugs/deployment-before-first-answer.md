# A file that was deployed during a command's first start counted as output

- **Found by:** a model, by reading the code.
- **Symptom:** The verdict could mix two builds.
- **Cause:** Only the modification time told input from output.
- **Fix:** The command [starts again](../one-build.md). On real services the bug is open.
- **Test:** `DeploymentAtStartTest`; `BuildKnownIssuesTest` for services.
- **Cost:** One more start for a command that rewrites a file.
