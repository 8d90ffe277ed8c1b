# A resumed campaign ran past `--max-experiments`

Found by an independent model tester of 0.6.0.

**How it showed.** Cancelled after 46 experiments and resumed with a budget of 51, it completed after 122.

**Cause.** The budget is charged when a run opens, and a smaller one left the open runs alone.

**Fix.** Those beyond the budget are deferred again, the least urgent first.

**Test.** `ResumedBudgetTest`.

**Cost.** A worker that is running such an experiment loses that work.
