# Finer finding ids, and what the old ones still cover

An id that two defects share lets the acceptance of one hide the other. An id that one defect loses costs a red build. So wherever the
evidence cannot tell, ldfi splits.

## Where the endpoint comes from

| option | outcome |
| --- | --- |
| The handler span's name | A derived trace does not have it. |
| The name of the enclosing call | Right for real services, whose names come from the URL. Named steps of a mesh would split one defect by caller. It is the default. |
| A prefix of `input` | It changes every evidence digest, and so every stored finding's replay. |
| **An optional `endpoint` of the `rpc` span, outside the digest** | Chosen. playback.yaml keeps its nine findings and their sets. |

## Former ids

The old rule let an accepted former id cover every part of a split. With endpoints in the id, that would have kept the bug for every
stored entry. "Exactly one finding has that former id" fails too, if one endpoint is repaired and another breaks. So the baseline must show
that the finding is the old defect, and `comparison.json` carries that proof from night to night.

A common fault set was the first guess for that proof. But the crash of an instance fails every endpoint that calls it, so a new call that
comes first takes that set over. A set of attempt faults names its path, and does prove it. A finding with only crashes needs the same run, or the
same path in the baseline's diagnosis.

## One run with two defects

If a mesh's entry fails and a counter exceeds its maximum, the first attempt gave the set the counter's cause. In example.yaml the finding
of `cdn.get` then vanished, because the client's retry charges twice in its only set of two faults: an accepted double charge would have hidden new
required calls. The cause now has both parts, and an acceptance must cover both. So example.yaml has five findings at k=3, two of them for `cdn.get`.

## One id for both searches on plain evidence

That id would have to depend on one trace alone, which shows no deadline and no rule of a join. The inferred search would lose distinctions,
and different defects would share ids. So the comparison matches them by former id and fault set.

No rule on one trace can do better. A client whose true counter test ends its retries, and one that never retries and makes that test to clean up, give the same trace. A
rule that named the budget by the times was tried, and [merged different defects](bugs/cleanup-test-taken-for-budget.md). The mismatch fails a build and hides nothing.

## Numbers in a message

Take two systems whose check prints "charged 1 of 2" on Monday and "charged 3 of 2" on Tuesday, in every run and with equal calls. In one the number is a count, and
Tuesday has a new defect. In the other it is the day or the build number, and the defect is the same. ldfi gets the same input from both, so no rule gives the first
two ids and the second one. Keeping the numbers would also give each request its own finding if a message holds an amount, and prevent the confirmation if it holds an order number.

## The client's result

It is a field of the cause, and part of the problem's id too, since the terminal offers problem ids for acceptance first. Comparing reasons with the baseline's
was rejected: it sees only the representative set, and only with a baseline. Running the final check after a failure with its spans would have broken the
inferred model of every other target, so the verdict goes into `reason`, and the model computes the same text from the check that it has learned.

## Why the other shared and split ids stay

An id is a function of one run, so that a replay, a rerun and the next night agree on it. Each case below has two systems that give such a function the same input and need different answers.

| case | one defect, which must keep its id | two defects |
| --- | --- | --- |
| Two queries of one table | A release adds a column to the query. | Another query of that table fails. |
| A name before the colon of a key | `alice:cart` and `bob:cart` | `shop:cart` and `admin:cart` |
| A word beside a masked path segment | `/items/17` and `/items/blue-shirt` | `/items/17` and `/items/featured` |
| A call that fails after the faulted one | An error report that the caller ignores | A broken fallback; [this was tried](bugs/broken-fallbacks-share-id.md) |

Pins compare the statements and the failed calls, where a change asks for a new acceptance and renames nothing. The two ids of a spent retry budget under two searches have no such argument: the inferred search knows the budget from its model,
and a single trace does not show it. One id would have to drop that cause, and merge it with the failures of the calls that it refuses.

## The state of each shared or split id

A proof is a pair of systems whose runs give ldfi the same input, and which need different ids. It rules out every rule on the evidence, and not only those that were tried.

| case | settled by | expected failure |
| --- | --- | --- |
| Two broken fallbacks | [A failed attempt](bugs/broken-fallbacks-share-id.md), and the proof above | `FailedResponsesIT.twoBrokenFallbacksOfOneCallAreTwoFindings` |
| Two queries of one table | The proof above | `ProxyKnownIssuesTest.differentQueriesOfOneTableHaveDifferentCauses` |
| Messages that differ in numbers | [A failed attempt](bugs/lost-charge-hides-double-charge.md), and [a proof](#numbers-in-a-message) | `FindingIdKnownIssuesTest.resultsThatDifferOnlyInNonzeroNumbersHaveTwoIds` |
| A constant path under a mask | The proof above | `CallNamesIT.aMaskOfAPathSegmentSparesAConstantPath` |
| One defect under two searches | [A failed attempt](bugs/cleanup-test-taken-for-budget.md) | `FindingIdKnownIssuesTest.spentRetryBudgetHasOneIdInBothSearches` |
| A user's name in a key | [A fix](bugs/key-prefix-value-changes-id.md) if it is an attribute and a further name follows; otherwise the proof above | Three in `TableNamesTest` |
