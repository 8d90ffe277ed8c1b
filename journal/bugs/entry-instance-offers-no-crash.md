# An instance that serves a step offered no crash

- **Found by** a model that reran the reproductions.
- **How it showed.** With a login at `auth`, no run showed how `shop` handles a refused connection to `auth`. 0.3.0 ran that set, but reported it for every system, since the step failed too.
- **Cause.** The fix of [entry-callback](entry-callback.md) removed those points, also `hang`, which never met the client's request.
- **Fix.** They are offered again. Under such a crash, the step goes through a second proxy, which stays open.
- **Test.** `EntryFaultsIT`.
- **Cost.** A finding of an earlier release in which only the step was refused now passes.
