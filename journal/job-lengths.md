# The length of a listing's jobs

**Nothing was changed.** This entry records what was tried.

## The problem

hospital-portal lists size 3 in 93,000 jobs of 9 ms, which take 71 simulated seconds for 4 s of work on each worker. On 200 real workers, the listings of first-night-regional used 45 to 64% of
the cores, with 130 to 340 jobs open. The leader spent 10 to 34% of its time applying their answers.

## What was tried

The cells are one run each of `RoundBenchmark`: simulated seconds, and thousands of jobs. Two runs of one build differ by up to a tenth.

| option | game-login | first-night-monolith | grpc-scatter |
| --- | --- | --- | --- |
| As it is: the limit grows by 1/400 of the batch's work for each worker | 1,132; 44 | 555; 16 | 336; 26 |
| By 1/16 | 1,133; 41 | 578; 19 | 317; 23 |
| By 1/5 | 1,146; 39 | 579; 18 | 351; 21 |
| By 1/8, and a job gets at least 0.4 of its limit while workers are idle, not 0.1 | 1,169; 27 | 544; 10 | 374; 19 |
| By 1/16, and idle workers make a job take its largest family first | 1,133; 37 | 587; 19 | 374; 23 |
| The same with its oldest family | 1,116; 41 | 547; 16 | 351; 20 |

## Why nothing helped

I had guessed that the work limit ends the jobs. In game-login's last listing only 5 to 43% of them reach it. The others hold one small family, because a job's remainder is dealt to all free workers, and
no job is ever pending. So the search has too few large families at a time, and its confirmations hide that time anyway: these campaigns end 100 to 400 s after their last listing.
The meshes whose listings take minutes keep every worker busy.
