# Where the time goes

## The questions

One machine cannot give each of 200 workers a core, so it cannot show whether the solver or the experiments set the time.

1. How far is the main job from its limit, and what do the workers wait for?
2. The same for a hard architecture at two faults.
3. Why does a solver-bound campaign get only 41% of linear speed on 200 cores?
