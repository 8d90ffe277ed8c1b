# Lanes beside an exhausted budget or an open breaker

## The problem

On a cluster, the enumeration of size 3 on istio-layered had not ended after 35,000 CPU s. In two samples of that search, one crash with two drops took about 80% of the time, and
the lanes derived 66 and 116 million sets. Yet that crash's run reaches 4,514 drops with 2,983 effects, which make 4.5 million pairs. On aws-cells 35 of the 657 crashes exhaust a budget, and about ten are as costly.

With many open windows, the ranges allow retries that hardly any run makes. So they divided the faults below those retries, of which there are far more than reached ones. Each such part beside a large
region costs the lanes a derivation for every fault of that region.

The searches were replayed and sampled as in [one goal](one-goal.md). A sample misses a heavy tail, so most are too low. Units are those of `WorkMeter`. The machine was loaded, and each figure is one run.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| The lanes choose each fault among the reached ones, and may cost 5 analyses, not 1.5 | aws-cells, all of size 2 (the limit alone, with 15) | 145 million units | 78 million |
| | aws-cells, four crashes, about 50 first drops and any second (the limit alone) | 48 million | 33 million |
| | finagle-hydration, all of size 2 (the limit alone, with 15) | 22 million | 19 million |
| `ReachDivider` | the same part of aws-cells | 33 million | 21 million |
| | aws-cells, one crash and any two drops, two samples each | 1,400 and 4,000 CPU s | 140 and 950 |
| | istio-layered, that crash and any two drops | 800 (stopped early) to 20,000, in four samples | 140 and 1,000 |
| The limit grows where analyses decide under 15% of their families | the same part of aws-cells | 21 million | 20 million |

The samples of 140 s weighted the reached faults too little. The larger ones derived 4.5 and 4.8 million sets, about the number of pairs of effects, so they are the likely ones.
In those the analyses decided 55 of 28,000 families and took a quarter of the time, which is why the limit grows. The cache of the effects of single faults was not measured alone.

## Why no set is missed

If the run of some faults reaches none of a set's other faults, adding those one by one changes nothing, so the set has that run and is not minimal. Hence some order of each minimal set has only reached faults. The lanes try each
reached fault of each region as the next, and leave it out of the later choices. `ReachDivider` discards only a family whose fixed faults reach no other, and restricts only the last open fault. Everything else that it does is a division.

`FamilyOracleTest` compares the lanes with the ranges. It failed when only the first region supplied the next fault, and when a region was restricted beside another open one.

## What failed, and wrong guesses

- **A limit of 15 analyses everywhere.** It halved size 2 of aws-cells, and gained nothing on size 3 of finagle-hydration and first-night-saga, where the ranges decide a third of their families.
- **Keeping a cached span if its children are the same under new crossings.** A drop that moves a crossing costs 200 to 800 µs, against 20 to 80 for another, so I expected several times. It gained 16% on istio-layered and nothing on aws-cells, and was removed.
  The time is spread over the crossings, the vector loops and cache misses.
- **A sixteenth of the arrays, or four times the cached spans.** Neither changed the time beyond the noise.
- **That aws-cells is mostly sequential,** so that sets could be merged by their counts. Its widgets run in parallel and race for the tokens.

## What stands in the way

- Beside such a crash every pair of effects is derived, at about 150 µs: 1,000 CPU s for each crash. That grows with the square of the drops, and a fourth fault is out of reach.
- The search for witnesses and that for failures derive the same sets. Deferring the families that may fail would halve the time, and was not built.
