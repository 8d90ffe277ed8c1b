# A mid-run crash was not enforced if the instance's process was unknown

- **Found by:** a model that read the code.
- **Symptom:** Its TCP commands and its calls with a 64-bit trace id arrived, and a consumer with its context was blocked. The set could pass.
- **Cause:** Only an instance's own `start` command identified its process, and calls without a parent id were never looked up.
- **Fix:** A process is also found by its listening port, and a connection of another instance rules the crashed one out. A message that stays in doubt is a coverage gap.
- **Test:** `CrashedCallerTest`, `CallerProcessesTest`.
- **Cost and limits:** Containers with a database can end as `incomplete`. The search by port reads the descriptors of all processes, once for each start.
