# JVM options of an embedded run

## Problem

`ldfi run examples/playback.yaml` took 174 CPU seconds against a target of 150, and solver jobs were only 80 of them. A profile of all
threads (async-profiler, 4 cores, 164 s in all) gave: solver jobs 77, the C2 compiler 37, trace reduction 20, the emulator 7, evidence
checks 5, the collector 5, the C1 compiler 4, the log and coordinator threads 3, the main thread 2. About 15 s of those were page faults.

## Options

One idle machine of 32 cores; three runs of each row, in turn; median (range). "Huge" is `-XX:+UseTransparentHugePages`, on a kernel
in `madvise` mode. All rows use the parallel collector. The first table is at 320ad3c.

| options | CPU s | wall s |
| --- | --- | --- |
| none | 170 (169 to 228) | 18.7 (18.0 to 22.9) |
| huge | 152 (149 to 179) | 15.6 (15.5 to 18.2) |
| `-Xmn3g` | 171 (157 to 180) | 17.7 (16.1 to 19.0) |
| huge, `-Xmn3g`: the base of the rows below | 170 (162 to 174) | 16.8 (16.1 to 17.6) |
| `ParallelGCThreads=8` | 165 (157 to 181) | 17.9 (17.4 to 19.9) |
| `-Xms8g` | 183 (172 to 195) | 17.7 (17.2 to 19.1) |
| C1 alone | 146 (139 to 160) | 19.5 (17.5 to 20.4) |
| C2 alone | 159 (151 to 167) | 18.8 (18.5 to 18.8) |
| `InlineSmallCode=1000` | 165 (150 to 167) | 16.9 (16.8 to 17.5) |
| no uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 156 (145 to 157) | 16.4 (15.5 to 16.9) |
| `FreqInlineSize=100` (the default is 325) | 132 (130 to 139) | 15.5 (15.4 to 16.8) |
| `Tier3DelayOn=1`, `Tier3DelayOff=0` | 171 (160 to 176) | 17.6 (16.0 to 17.8) |
| 24 compiler threads from the start | 182 (164 to 187) | 19.4 (17.6 to 19.9) |

The second is at 66017d1, whose solver jobs cost half as much. All rows have huge pages. The generated mesh is `mesh generate
--services 350 --points 12000 --request-count 2000 --seed 4102` at k=2, which no option was chosen on.

| options | playback: CPU s | wall s | generated: CPU s | wall s |
| --- | --- | --- | --- | --- |
| none | 129 (122 to 131) | 12.9 (12.5 to 13.4) | 168 (158 to 173) | 13.9 (13.2 to 15.1) |
| **`FreqInlineSize=100`** | 83 (81 to 125) | 11.1 (10.7 to 17.3) | 126 (114 to 129) | 12.5 (11.4 to 13.1) |
| `FreqInlineSize=50` | 80 (73 to 84) | 11.6 (10.3 to 12.0) | | |
| 100, no uncommon traps | 82 (78 to 86) | 11.2 (10.9 to 12.3) | | |
| 50, no uncommon traps | 76 (74 to 81) | 11.1 (11.1 to 12.6) | 106 (104 to 115) | 12.0 (11.9 to 12.4) |
| 100, `InlineSmallCode=1000` | 77 (77 to 87) | 10.9 (10.9 to 12.2) | | |
| 100, `MaxNewSize=4g` | 88 (87 to 91) | 12.2 (12.0 to 12.8) | | |

## Choice

Huge pages and `FreqInlineSize=100`. The deriver, the bounds and the emulator are recursive, so with the default C2 inlines them into
each other many times over, and compiles the result again after each new branch. The code is bound by cache misses, which inlining
does not help. The more drastic rows save CPU time but no wall time, and their effect on campaigns of hours was not measured.

## Wrong guesses

- I expected the compiler's queue to be the limit, and more threads to shorten the slow first rounds. They made it worse.
- I expected a fixed, small young generation to pay for itself in page faults. It costs as much in copying, because a job's objects survive.
- On a loaded machine the same options varied by 40% from run to run, and huge pages seemed to triple the system time. The worst run in
  each table is the first one on a fresh virtual machine, whose host supplies each page on first use: 37 and 64 s of system time.
