# A pin covered counts and callees that it did not have

An independent model tester found eight wrong decisions in the new `FindingJudge` before 0.7.0 was released. Seven left a worse build green, and one failed a good one.

| how it showed | cause | fix |
| --- | --- | --- |
| A request that had passed under a pinned set was charged five times. | Only pinned runs and new sets were compared. | Such an experiment needs a pinned count. A profile lists the requests for which it lacks a failing run (`partial_request_keys`), and those are exempt. |
| A new condition on the attribute `session` added a charge. | The key omits credentials, and the rebuilt request lacked the attribute. | The sampled requests that match the key take precedence. The key excludes the values that the pinned mesh listed. |
| With a lock file of 0.6.0, one of two callers got a higher count. | One matching candidate sufficed. | A candidate's recorded count that no pinned run has is unproven. |
| With a lock file of 0.6.0, the attribute `AT` turned off the comparison. | That release masked the word `at`, so the templates differed. | Masked words are restored from tonight's reason. |
| With a lock file of 0.6.0, a new gateway made a finding worse. | The pinned path had no link. | It takes the only link whose path has the same last two names. |
| A second acceptance, from another sample, hid a higher count. | The best profile decided. | A profile excuses the excess of a sampled request only if it has that request or that count. |
| A named step called another service. | Equal fault ids were never compared by link. | On a mesh, a pinned path must have a pinned link. |
| An accepted failure and an accepted double charge covered five charges in that failure. | The failure's profile has no count, and the counter's pin was not read. | With the pinned sample, the count must be one of the counter's pin. |

**Rejected:** one rule that makes every unpinned count of a sampled request unproven. A pin holds at most 64 runs, or 16, and which ones a night runs depends on
its workers, so an unchanged system could exit with 3. It would also have missed the masked word, whose template matches no count.

**Tests:** `PinnedCountsTest`, one for each row. [former-pin-covers-passed-request.md](former-pin-covers-passed-request.md) has the first row for a lock file of 0.6.0.
